//! A group's ID holds a member's, so each tenant knows a group by an alias. Vehicles' IDs can be
//! guessed, so that needs a secret.

use bytes::Bytes;
use convoy_core::GroupId;
use convoy_service::{RecordChange, Result, Service, ServiceError};
use hmac::{Hmac, Mac};
use sha2::Sha256;
use tokio::sync::OnceCell;

use super::Tenant;

const SECRET_KEY: &str = "tenant-secret";

#[derive(Default)]
pub struct Aliases(OnceCell<Bytes>);

impl Aliases {
    /// The first node that needs it makes it.
    pub(crate) async fn secret(&self, service: &dyn Service) -> Result<Bytes> {
        let read = async || loop {
            if let Some(record) = service.records(SECRET_KEY, None, 1).await?.pop() {
                return Ok(record.value);
            }
            let value = Some(rand::random::<[u8; 32]>().to_vec().into());
            let made = RecordChange { key: SECRET_KEY.into(), if_version: Some(0), value };
            match service.change_records(vec![made]).await {
                Err(ServiceError::Rejected(why)) => return Err(ServiceError::Unavailable(why)),
                outcome => outcome?,
            }
        };
        self.0.get_or_try_init(read).await.cloned()
    }

    /// `None` for a caller that is no tenant.
    pub async fn viewer(
        &self,
        service: &dyn Service,
        tenant: Option<Tenant>,
    ) -> Result<Option<Viewer>> {
        let Some(tenant) = tenant else { return Ok(None) };
        Ok(Some(Viewer { tenant, secret: self.secret(service).await? }))
    }
}

/// A tenant that is to be shown groups.
#[derive(Clone)]
pub struct Viewer {
    pub tenant: Tenant,
    secret: Bytes,
}

impl Viewer {
    pub fn alias(&self, id: &GroupId) -> GroupId {
        alias(&self.secret, self.tenant.as_str(), id)
    }
}

pub(crate) fn alias(secret: &[u8], tenant: &str, id: &GroupId) -> GroupId {
    let mac = Hmac::<Sha256>::new_from_slice(secret).expect("HMAC takes any length");
    let digest = mac.chain_update(format!("{tenant} {id}")).finalize().into_bytes();
    GroupId { born: id.born, vehicle: hex::encode(&digest[..8]).into() }
}
