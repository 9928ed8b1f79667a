//! The groups that a log has lost with their events. The feed has no end for them.
//!
//! Triage still knows those that are alerts. It ends them when the groups restart, and keeps a record of
//! them for as long as that slice is retained. From that, webhooks and tenants get the ends.

use convoy_core::{Roster, Slice};
use convoy_service::{RecordChange, Result, Service};

use crate::store;

/// The restart's slice follows, then a slash and the number of a part.
const PREFIX: &str = "triage-lost/";
const PART_BYTES: usize = 1 << 20;

pub async fn read(service: &dyn Service, restart: Slice) -> Result<Roster> {
    let parts = store::all::<Vec<u8>>(service, &format!("{PREFIX}{restart}/")).await?;
    let whole = Vec::from_iter(parts.into_iter().flat_map(|it| it.value));
    Ok(store::from_bytes(&whole).unwrap_or_default())
}

/// The keys of the records, each with its slice.
pub struct Keys(Vec<(Slice, String)>);

impl Keys {
    pub async fn load(service: &dyn Service) -> Result<Self> {
        let dated = |(key, _): (String, _)| {
            Some((key[PREFIX.len()..].split_once('/')?.0.parse().ok()?, key))
        };
        Ok(Self(store::raw(service, PREFIX).await?.into_iter().filter_map(dated).collect()))
    }

    /// Every coordinator that takes the slice writes the same.
    pub async fn write(
        &mut self,
        service: &dyn Service,
        slice: Slice,
        lost: &Roster,
    ) -> Result<()> {
        for (number, part) in store::to_bytes(lost).chunks(PART_BYTES).enumerate() {
            let key = format!("{PREFIX}{slice}/{number:04}");
            service.change_records(vec![store::put(&key, &part)]).await?;
            self.0.push((slice, key));
        }
        Ok(())
    }

    pub fn expire(&mut self, retained_from: Slice) -> Vec<RecordChange> {
        self.0.extract_if(.., |it| it.0 < retained_from).map(|it| store::remove(it.1)).collect()
    }
}
