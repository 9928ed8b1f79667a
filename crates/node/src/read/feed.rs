//! The alert feed.
//!
//! While a node has readers, one task follows the alert log and keeps its [`Tail`] decoded, so a
//! new slice crosses the network and is unpacked once, however many are waiting for it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use convoy_core::{Slice, SliceEvents};
use convoy_service::FeedPage;
use convoy_service::wire::Losses;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use super::ReadNode;
use super::pages::{ReadFeed, fetch};
use crate::control::retention::PERIOD_S_MIN;
use crate::rpc::{Result, unavailable};

const TAIL_SLICES: usize = 4;
/// It keeps fewer slices if they have more events than this, as when all of a large fleet's groups begin.
/// An event takes about 150 bytes.
const TAIL_EVENTS: usize = 200_000;
/// How long the tail is followed after the last reader has gone.
const LINGER: Duration = Duration::from_secs(60);

/// The latest slices: all those in `(after, through]` that have events.
struct Window {
    after: Slice,
    through: Slice,
    published: Slice,
    slices: VecDeque<Arc<SliceEvents>>,
    losses: Losses,
}

#[derive(Default)]
pub struct Tail {
    /// `None` while it is not followed.
    window: watch::Sender<Option<Result<Window>>>,
    wanted_until: Mutex<Option<Instant>>,
    wanted: Notify,
}

impl Tail {
    /// Returns the slices that have left the window, which take a while to free.
    fn extend(&self, page: FeedPage) -> Vec<Arc<SliceEvents>> {
        let mut left = Vec::new();
        self.window.send_if_modified(|slot| {
            let FeedPage { slices, through, published, losses } = page;
            let Some(Ok(window)) = slot else {
                *slot = Some(Ok(Window {
                    after: through,
                    through,
                    published,
                    slices: VecDeque::new(),
                    losses,
                }));
                return true;
            };
            // A page without slices has not asked the annexes.
            if through > window.through && losses != window.losses {
                (window.after, window.losses) = (window.through, losses);
                window.slices.clear();
            }
            window.slices.extend(slices);
            let mut events: usize = window.slices.iter().map(|it| it.events.len()).sum();
            while window.slices.len() > if events > TAIL_EVENTS { 1 } else { TAIL_SLICES } {
                events -= window.slices[0].events.len();
                left.extend(window.slices.pop_front());
            }
            window.after = left.last().map_or(window.after, |old| old.slice);
            window.published = published.max(through);
            std::mem::replace(&mut window.through, through) != through
        });
        left
    }
}

pub async fn follow(node: Arc<ReadNode>) {
    let (tail, mut era) = (&node.tail, None);
    loop {
        let now = node.view().ok().map(|it| it.topology.era());
        if std::mem::replace(&mut era, now) != now {
            tail.window.send_replace(None);
        }
        if tail.wanted_until.lock().is_none_or(|until| until < Instant::now()) {
            tail.window.send_replace(None);
            tail.wanted.notified().await;
        }
        let call = match &*tail.window.borrow() {
            Some(Ok(window)) => ReadFeed::After(window.through),
            _ => ReadFeed::Latest,
        };
        match fetch(&node, call).await {
            Ok(page) => {
                let (left, threads) = (tail.extend(page), node.env.background.clone());
                if !left.is_empty() {
                    node.spawn(async move { threads.run(move || drop(left)).await });
                }
            }
            Err(fault) => {
                tail.window.send_replace(Some(Err(unavailable(fault))));
                sleep(Duration::from_millis(50)).await;
            }
        }
    }
}

/// The page after a slice, from the tail. `None` if the tail starts later, or if the slice is so old
/// that only the log knows whether it is retained.
async fn from_tail(node: &ReadNode, after: Slice, wait: Duration) -> Result<Option<FeedPage>> {
    let (tail, slice_ms) = (&node.tail, node.known_charter()?.settings.slice_ms);
    let first =
        |window: &Window| window.after.max(window.through - PERIOD_S_MIN as i64 * 1000 / slice_ms);
    let until = Instant::now() + wait + LINGER;
    {
        let mut wanted_until = tail.wanted_until.lock();
        *wanted_until = Some(until).max(*wanted_until);
    }
    tail.wanted.notify_one();
    let mut windows = tail.window.subscribe();
    windows.wait_for(Option::is_some).await.ok();
    let news =
        windows.wait_for(|slot| !matches!(slot, Some(Ok(window)) if window.through <= after));
    timeout(wait, news).await.ok();
    match &*windows.borrow() {
        Some(Ok(window)) => Ok((after >= first(window)).then(|| FeedPage {
            slices: window.slices.iter().filter(|events| events.slice > after).cloned().collect(),
            through: window.through.max(after),
            published: window.published,
            losses: window.losses.clone(),
        })),
        Some(Err(fault)) => Err(fault.clone()),
        None => Ok(None),
    }
}

pub async fn page(node: &ReadNode, after: Option<Slice>, wait: Duration) -> Result<FeedPage> {
    node.known_charter()?;
    let call = match after {
        None => ReadFeed::Oldest,
        Some(after) => match from_tail(node, after, wait).await? {
            Some(page) => return Ok(page),
            None => ReadFeed::After(after),
        },
    };
    fetch(&node.shared(), call).await
}
