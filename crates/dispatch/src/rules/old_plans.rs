//! Release 0.6.0 stored no author with a plan, but its log names whoever saved it. The coordinator looks
//! the authors up there and stores them. A tenant's request that comes sooner does so for its own.

use std::collections::BTreeMap;
use std::time::Duration;

use convoy_api::{Change, Holders, Tenant};
use convoy_service::{Ledger, LedgerQuery, Result, Service, ServiceError};
use tokio::time::{sleep, timeout};

use super::Rules;
use super::plans::{self, Assignment};
use super::tenant_plans::Author;
use crate::{Dispatch, ledger, store};

/// For one request. The next goes on where it has stopped.
const READ_TIME_MAX: Duration = Duration::from_secs(3);
const PAGE_ENTRIES: usize = 2_000;
/// Several of the largest plans.
const CHANGE_BYTES: usize = 1 << 20;
const RETRY_GAP: Duration = Duration::from_secs(5);

/// What this node has read of the log.
#[derive(Default)]
pub struct Saves {
    through: u64,
    holders: Holders,
    /// Who has saved each plan without an author since it was last deleted, the latest last.
    savers: BTreeMap<String, Vec<String>>,
}

impl Saves {
    async fn read_on(&mut self, service: &dyn Service, rules: &Rules) -> Result<()> {
        let is_open = |name: &str| {
            rules.plans.by_name.get(name).is_some_and(|it| it.author == Author::Unknown)
        };
        loop {
            let query = LedgerQuery::after(Ledger::Actions, self.through);
            let query = LedgerQuery { limit: PAGE_ENTRIES, ..query };
            let page =
                ledger::scan_past_losses(service, query, |_, it| Some(Change::read(it))).await?;
            let is_last = page.entries.len() < PAGE_ENTRIES;
            for change in page.entries.into_iter().flatten() {
                match change.what.as_str() {
                    "plan.saved" if is_open(&change.subject) => {
                        let savers = self.savers.entry(change.subject).or_default();
                        savers.retain(|it| *it != change.by);
                        savers.push(change.by);
                    }
                    "plan.deleted" => _ = self.savers.remove(&change.subject),
                    _ => self.holders.note(&change),
                }
            }
            self.through = page.through;
            if is_last {
                return self.holders.read(service).await;
            }
        }
    }

    /// A plan whose saves have expired stays the tenant's, if that could have made it.
    fn author(&self, tenant: &Tenant, name: &str, plan: &Assignment) -> Author {
        let savers = self.savers.get(name).map_or(&[][..], Vec::as_slice);
        if plan.belongs_to(tenant)
            && savers.last().is_none_or(|it| self.holders.is_only(tenant, it))
        {
            Author::Tenant
        } else if savers.iter().any(|it| self.holders.may_be(tenant, it)) {
            Author::Both
        } else {
            Author::Service
        }
    }
}

/// Run by the coordinator. It never returns.
pub async fn settle_all(dispatch: &Dispatch) {
    while settle_of(dispatch, |_| true).await.is_err() {
        sleep(RETRY_GAP).await;
    }
    std::future::pending().await
}

/// Gives each plan under a tenant's prefix its author.
pub async fn settle(dispatch: &Dispatch, tenant: Option<Tenant>) -> Result<()> {
    let Some(tenant) = tenant else { return Ok(()) };
    settle_of(dispatch, |it| *it == tenant).await
}

async fn settle_of(dispatch: &Dispatch, is_wanted: impl Fn(&Tenant) -> bool) -> Result<()> {
    let service = &*dispatch.service;
    let settle_some = || async {
        let rules = dispatch.rules.current(service).await?;
        let open = rules.plans.by_name.iter().filter(|it| it.1.author == Author::Unknown);
        let open = open
            .filter_map(|(name, plan)| Some((Tenant::of(name).filter(&is_wanted)?, name, plan)));
        let mut bytes = 0;
        let open = Vec::from_iter(open.take_while(|it| {
            bytes += store::to_bytes(it.2).len();
            bytes <= CHANGE_BYTES
        }));
        if open.is_empty() {
            return Result::Ok(Ok(false));
        }
        let read = async {
            let mut saves = dispatch.old_saves.lock().await;
            saves.read_on(service, &rules).await.map(|()| saves)
        };
        let slow =
            |_| ServiceError::Unavailable("the log is being read for the plans' authors".into());
        let saves = timeout(READ_TIME_MAX, read).await.map_err(slow)??;
        // The authors hold from now on.
        service.stamp_ms().await?;
        let mut changes = vec![rules.guard()];
        for (tenant, name, plan) in open {
            let author = saves.author(&tenant, name, plan);
            changes.push(store::put(
                plans::key(name),
                &Assignment { author, ..Assignment::clone(plan) },
            ));
        }
        Ok(service.change_records(super::keeping_the_past(changes)).await.map(|()| true))
    };
    while store::retry(settle_some).await? {}
    Ok(())
}
