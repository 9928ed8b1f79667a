//! Problems that need an operator but endanger no data, so that a restart or a backup may go ahead.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::ClusterStatus;

/// A working webhook is often a slice or two behind, since its place is saved afterwards.
const WEBHOOK_LAG_SLICES_MAX: i64 = 6;
/// Public certificates are commonly renewed with 30 days left, which must raise no warning.
const CERTIFICATE_NOTICE_DAYS: i64 = 21;

/// How far a webhook has come.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct WebhookStatus {
    pub name: String,
    /// Published slices that it has not finished.
    pub lag_slices: i64,
    /// Whether its latest attempt failed.
    pub is_failing: bool,
    /// Slices that retention deleted before they could be delivered.
    pub lost_slices: i64,
}

impl WebhookStatus {
    pub fn is_behind(&self) -> bool {
        self.lag_slices > WEBHOOK_LAG_SLICES_MAX
    }
}

/// The periods that a restore or a loss of disks has turned off, and that have not been ordered again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FormerRetention {
    pub fixes_s: Option<u64>,
    pub alerts_s: Option<u64>,
}

impl FormerRetention {
    /// Names the orders that bring them back, if there are any.
    pub fn warning(self) -> Option<String> {
        let order = |seconds, only| format!("`convoy admin retain {}{only}`", period(seconds));
        let orders = match (self.fixes_s, self.alerts_s) {
            (None, None) => return None,
            (Some(fixes_s), None) => order(fixes_s, " --only fixes"),
            (None, Some(alerts_s)) => order(alerts_s, " --only alerts"),
            (Some(fixes_s), Some(alerts_s)) if fixes_s == alerts_s => order(fixes_s, ""),
            (Some(fixes_s), Some(alerts_s)) => {
                format!(
                    "{} and {}",
                    order(fixes_s, " --only fixes"),
                    order(alerts_s, " --only alerts")
                )
            }
        };
        Some(format!(
            "retention is off and the disks will fill, since the cluster has gone back and may have \
             forgotten a longer period. If none was ordered, give {orders}"
        ))
    }
}

/// As `convoy admin retain` takes it.
fn period(seconds: u64) -> String {
    let units = [(86_400, "d"), (3_600, "h"), (60, "min")];
    let fit = units.into_iter().find(|(length, _)| seconds.is_multiple_of(*length));
    let (length, unit) = fit.unwrap_or((1, "s"));
    format!("{}{unit}", seconds / length)
}

/// What a node's front ends know, and its status should show.
pub enum Report {
    Webhooks(Vec<WebhookStatus>),
    /// When the first of the node's certificates expires, in real time.
    CertificateExpiry(convoy_core::Millis),
    Triage(TriageLag),
}

#[derive(Clone, Debug, Default)]
pub struct TriageLag {
    pub slices: i64,
    /// Why it is behind, if that is a problem.
    pub problem: Option<String>,
}

impl ClusterStatus {
    /// Fills in the `warnings`, and puts them last among the `problems`.
    pub fn add_warnings(&mut self, triage_problem: Option<&str>) {
        let is_drill = self.replicas.first().is_some_and(|control| control.history.is_drill);
        let behind = self.webhooks.iter().filter(|it| it.is_behind());
        let webhooks = behind.map(|WebhookStatus { name, lag_slices, is_failing, .. }| {
            let cause = match (is_drill, is_failing) {
                (true, _) => "waits for `convoy admin take-over`",
                (false, true) => "cannot deliver",
                (false, false) => "is still delivering",
            };
            format!("the webhook {name:?} is {lag_slices} slices behind, and {cause}")
        });
        let certificates = self.nodes.iter().filter_map(|node| {
            let when = match node.health.certificate_left_s?.div_euclid(86_400) {
                ..0 => "has expired".into(),
                days @ ..CERTIFICATE_NOTICE_DAYS => format!("expires within {} days", days + 1),
                _ => return None,
            };
            Some(format!("{}: a certificate {when}; renew it and restart the node", node.address))
        });
        let waiting = self.nodes.iter().flat_map(|node| {
            node.health.warnings.iter().map(|problem| format!("{}: {problem}", node.address))
        });
        let triage = triage_problem.map(|why| {
            format!(
                "triage is {} slices behind, so webhooks, priorities, gatherings and the guard's \
                 alerts are late: {why}",
                self.triage_lag_slices
            )
        });
        self.warnings = webhooks.chain(certificates).chain(waiting).chain(triage).collect();
        self.warnings.extend(self.former_retention.warning());
        self.problems.retain(|problem| !self.warnings.contains(problem));
        self.problems.extend_from_slice(&self.warnings);
    }
}
