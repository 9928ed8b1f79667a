//! Places the alerts of guarded trucks that had fallen silent before this board first looked for them.

use convoy_core::Point;
use convoy_service::Result;
use convoy_triage::{IncidentId, IncidentKind};

use super::Board;
use crate::Dispatch;
use crate::vehicles::last_seen::{self, Fixes, LastSeen};

fn unlocated(board: &mut Board) -> Vec<IncidentId> {
    let found = board.iter().filter(|(_, it)| {
        it.kind == IncidentKind::Guard
            && it.may_move()
            && !it.is_located
            && it.place != Point::default()
    });
    found.map(|(id, _)| id.clone()).collect()
}

/// Searches for one truck at a time. A search that fails or is unfinished goes on in the next call.
pub(super) async fn read(dispatch: &Dispatch) -> Result<()> {
    for id in dispatch.board.work(unlocated).await? {
        // A board that has followed the truck has seen no late fixes.
        let place = match last_seen::find(dispatch, &id.vehicle, Fixes::Timely).await {
            Ok(LastSeen::At(tracks)) => tracks.values().flatten().last().map(|it| it.point),
            Ok(LastSeen::Never) => None,
            Ok(LastSeen::NotSince(_)) | Err(_) => continue,
        };
        let put = move |board: &mut Board, _: &mut _| {
            let Some(incident) = board.incidents.get_mut(&id).filter(|it| !it.is_located) else {
                return false;
            };
            incident.is_located = true;
            board.relocate(&[id], &[place]);
            true
        };
        dispatch.board.change(put).await?;
    }
    Ok(())
}
