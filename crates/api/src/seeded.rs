//! The lists of past trips that the route model has been taught, so that none teaches twice.
//!
//! The control log knows a repeat only among its last 4,096 requests, which a large seed outruns. These
//! records hold about a million digests. That log still covers a list that was saved and not noted here.

use convoy_core::RouteInputLine;
use convoy_service::{RecordChange, Result, Service, ServiceError};
use sha2::{Digest, Sha256};

const BUCKETS: u64 = 4_096;
const BUCKET_DIGESTS_MAX: usize = 256;

pub struct Seed {
    digest: [u8; 8],
    /// That of its bucket's record, which has the newest digest first.
    key: String,
}

impl Seed {
    pub fn of(trips: &[RouteInputLine]) -> Self {
        let hash = Sha256::digest(serde_json::to_vec(trips).expect("it has only numbers"));
        let digest = *hash.first_chunk().expect("a hash has 32 bytes");
        Self { digest, key: format!("seeded/{:03x}", u64::from_le_bytes(digest) % BUCKETS) }
    }

    /// With the record's version.
    async fn bucket(&self, service: &dyn Service) -> Result<(u64, Vec<[u8; 8]>)> {
        let record = service.records(&self.key, None, 1).await?.pop();
        Ok(record.map(|it| (it.version, it.value.as_chunks().0.to_vec())).unwrap_or_default())
    }

    pub async fn has_taught(&self, service: &dyn Service) -> Result<bool> {
        Ok(self.bucket(service).await?.1.contains(&self.digest))
    }

    pub async fn note_as_taught(&self, service: &dyn Service) -> Result<()> {
        let (version, mut digests) = self.bucket(service).await?;
        digests.insert(0, self.digest);
        digests.truncate(BUCKET_DIGESTS_MAX);
        let value = Some(digests.concat().into());
        let change = RecordChange { key: self.key.clone(), if_version: Some(version), value };
        match service.change_records(vec![change]).await {
            // The trips are saved, so a full store or a race for the bucket must not refuse them.
            Err(ServiceError::Rejected(_)) => Ok(()),
            outcome => outcome,
        }
    }
}
