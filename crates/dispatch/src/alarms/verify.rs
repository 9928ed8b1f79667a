//! The ledger for `convoy verify`, which holds it against the stored rows.

use axum::extract::Path;
use convoy_api::{Allowed, ApiError, scope};
use convoy_triage::ledger::AlarmEntry;

use super::PAGE_ENTRIES;
use crate::{Shared, store};

/// Read the ledger of alarms
///
/// It is for `convoy verify --triage` of the same release, and its form may change.
#[utoipa::path(get, path = "/v1/triage/alarms/{after}", operation_id = "triage_alarms",
    tag = "incidents", params(("after" = u64, Path, description = "0, or where a page ended")),
    responses((status = 200, description = "A page", content_type = "application/octet-stream")))]
pub async fn get(
    _: Allowed<scope::Read>,
    dispatch: Shared,
    Path(after): Path<String>,
) -> Result<Vec<u8>, ApiError> {
    let after = after.parse::<i64>().ok().and_then(|it| u64::try_from(it).ok());
    let after = after.ok_or_else(|| ApiError::bad_request("after must be an entry's number"))?;
    let found = super::read(&*dispatch.service, after).await?;
    let entries = Vec::from_iter(found.entries.into_iter().map(|it| it.1));
    Ok(store::to_bytes(&AlarmPage { through: found.through, entries }))
}

#[derive(serde::Serialize, serde::Deserialize)]
pub struct AlarmPage {
    /// Where the next page begins.
    pub through: u64,
    pub entries: Vec<AlarmEntry>,
}

impl AlarmPage {
    pub fn read(bytes: &[u8]) -> Result<Self, &'static str> {
        store::from_bytes(bytes).ok_or("this version cannot read the ledger of alarms")
    }

    pub fn is_last(&self) -> bool {
        self.entries.len() < PAGE_ENTRIES
    }
}
