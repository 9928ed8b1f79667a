//! One fetch and one rendering of each slice, however many readers want it.
//!
//! Readers at the head of the feed all wait after the same slice, so they share one call to the
//! service. The call lives only as long as somebody waits for it, and no task runs otherwise.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use convoy_core::{Roster, Slice, SliceEvents};
use convoy_service::wire::{Cursor, Losses, towards_remains};
use convoy_service::{FeedPage, Result, Service, ServiceError};
use convoy_triage::{Entry, Visit};
use futures::FutureExt;
use futures::future::{BoxFuture, WeakShared};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::rendered::{Framing, Rendered};
use super::reset::Restatement;
use super::selection::Selection;
use super::shares::Dealer;
use super::tenants::{Dealing, needs_visits};
use crate::limits::Lane;
use crate::pieces::Evicted;

/// Besides the cache, slow readers may hold twice as much, or this many slices of any size, before history is refused.
const HELD_SLICES_MIN: usize = 4;
/// After this long, a reader has to ask the service again, which may have deleted the slice.
const CACHE_AGE_MAX: Duration = Duration::from_secs(30);
/// Of a page that is put together from the cache.
const PAGE_SLICES_MAX: usize = 256;
/// A reader that has not asked for triage expects what is published, also while triage is only beginning.
const VISITS_WAIT: Duration = Duration::from_secs(5);
const SERVICE_WAIT: Duration = Duration::from_secs(10);
/// For each of these ages in minutes, for `history_local`, and for what is older. A store that hangs has
/// only the older slices, so its readers must not take the turns of those who read newer ones.
const BACKLOG_FETCHES_MAX: usize = 4;
const BACKLOG_AGES: [i64; 3] = [10, 150, 6 * 24 * 60];

/// All that tells two renderings of a slice apart.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Form {
    pub framing: Framing,
    pub selection: Selection,
    /// See [`Cursor::REMAINS_INDEX`].
    pub is_remains: bool,
}

impl Form {
    fn first_index(self, losses: &Losses, slice: Slice) -> u32 {
        if self.is_remains { Cursor::REMAINS_INDEX } else { losses.first_index(slice) }
    }
}

/// A rendered [`convoy_service::FeedPage`].
#[derive(Clone)]
pub struct Page {
    pub slices: Vec<Arc<Rendered>>,
    pub through: Slice,
    pub published: Slice,
    pub losses: Losses,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Fetch {
    pub after: Option<Slice>,
    pub form: Form,
    /// Whether to wait, for some seconds, if nothing has been published after `after`.
    pub waits: bool,
}

/// What triage has entered in one slice.
#[derive(Default)]
pub struct Notes {
    pub entries: Vec<Entry>,
    pub visits: Vec<Visit>,
    /// In the slice of a reset, the alerts that are open after it.
    pub restated: Vec<Entry>,
}

#[derive(Default)]
pub struct Triaged {
    pub slices: BTreeMap<Slice, Notes>,
    pub through: Slice,
    /// If the notes of these slices are in a lost file, what to tell a reader that needs them.
    pub loss: Option<String>,
}

pub trait TriageFeed: Send + Sync {
    /// [`Service::groups`], made from earlier ones if their file is lost. `NotFound` if they cannot be.
    fn groups(&self, slice: Slice) -> BoxFuture<'_, Result<Arc<Roster>>>;

    /// As [`Self::groups`], but those that cannot be made are guessed from the groups on both sides of the loss.
    fn likely_groups(&self, slice: Slice) -> BoxFuture<'_, Result<Arc<Roster>>>;

    /// [`Service::feed`] in a lost file, with events that lead from the groups before it to those after it.
    fn bridge_loss(&self, after: Slice) -> BoxFuture<'_, Result<FeedPage>>;

    /// The entries after a slice, as far towards another as triage has come. It waits briefly for the first.
    fn page(&self, after: Slice, through: Slice) -> BoxFuture<'_, Result<Triaged>>;

    /// The alerts that a restart of the groups has ended without an event. Triage must have taken its slice.
    fn lost_groups(&self, restart: Slice) -> BoxFuture<'_, Result<Roster>>;
}

type Flight = WeakShared<BoxFuture<'static, Result<Page>>>;

pub struct Source {
    pub(super) service: Arc<dyn Service>,
    triage: Option<Arc<dyn TriageFeed>>,
    /// Whether its readers get triage's events, and so wait for them.
    tells_triage: bool,
    /// If this is the tenants' feed.
    pub(super) dealing: Option<Dealing>,
    flights: Mutex<HashMap<Fetch, Flight>>,
    cache: Mutex<Cache>,
    /// The latest slice that any fetch has seen published.
    published: AtomicI64,
    backlog_fetches: [Semaphore; BACKLOG_AGES.len() + 2],
    /// Readers of history have their own lane, so that they delay no new alert.
    backlog_lane: Lane,
    head_lane: Lane,
}

impl Source {
    pub fn new(
        service: Arc<dyn Service>,
        (triage, tells_triage): (Option<Arc<dyn TriageFeed>>, bool),
        dealing: Option<Dealing>,
        cache_bytes_max: usize,
    ) -> Arc<Self> {
        Arc::new(Self {
            service,
            triage,
            tells_triage,
            dealing,
            flights: Mutex::default(),
            cache: Mutex::new(Cache {
                slices: LruCache::unbounded(),
                bytes: 0,
                bytes_max: cache_bytes_max,
                evicted: Evicted::default(),
                losses: Losses::default(),
            }),
            published: AtomicI64::new(Slice::MIN),
            backlog_fetches: std::array::from_fn(|_| Semaphore::new(BACKLOG_FETCHES_MAX)),
            backlog_lane: Lane::new(1),
            head_lane: Lane::new(1),
        })
    }

    /// The latest slice published, as far as this node knows.
    async fn published(&self) -> Result<Slice> {
        let known = match self.service.health().published {
            Some(published) => published,
            None => self.service.status().await?.published,
        };
        Ok(self.note_published(known))
    }

    fn note_published(&self, slice: Slice) -> Slice {
        self.published.fetch_max(slice, Ordering::Relaxed).max(slice)
    }

    pub async fn page(self: &Arc<Self>, fetch: Fetch) -> Result<Page> {
        let next_slices =
            fetch.after.into_iter().flat_map(|after| after + 1..).take(PAGE_SLICES_MAX);
        let slices: Vec<_> =
            next_slices.map_while(|slice| self.cached(slice, fetch.form)).collect();
        // The cache does not know where remains end, and a reader that leaves them early is refused again.
        if let Some(through) =
            slices.last().map(|last| last.slice).filter(|_| !fetch.form.is_remains)
        {
            let losses = self.cache.lock().losses.clone();
            return Ok(Page { slices, through, published: self.published().await?, losses });
        }
        let flight = {
            let mut flights = self.flights.lock();
            let joined = flights.get(&fetch).and_then(WeakShared::upgrade);
            joined.filter(|flight| flight.peek().is_none()).unwrap_or_else(|| {
                flights.retain(|_, flight| flight.upgrade().is_some());
                let flight = self.clone().fetch(fetch).boxed().shared();
                flights.extend(flight.downgrade().map(|weak| (fetch, weak)));
                flight
            })
        };
        flight.await
    }

    /// A slice that is known to have events.
    pub async fn slice(self: &Arc<Self>, slice: Slice, form: Form) -> Result<Arc<Rendered>> {
        let page = self.page(Fetch { after: Some(slice - 1), form, waits: false }).await?;
        let found = page.slices.into_iter().find(|rendered| rendered.slice == slice);
        found.ok_or_else(|| ServiceError::Unavailable(format!("cannot read slice {slice} again")))
    }

    fn turns_after(&self, after: Option<Slice>) -> Result<&Semaphore> {
        let (published, settings) =
            (self.published.load(Ordering::Relaxed), self.service.charter()?.settings);
        let is_older = |minutes: &i64| {
            after < Some(published.saturating_sub(minutes * 60_000 / settings.slice_ms))
        };
        let from_ms = after.map_or(i64::MIN, |it| it.saturating_mul(settings.slice_ms));
        let may_be_in_store = self.service.may_be_in_store(from_ms);
        let age = BACKLOG_AGES.partition_point(is_older) + usize::from(may_be_in_store);
        Ok(&self.backlog_fetches[age])
    }

    async fn fetch(self: Arc<Self>, Fetch { after, form, waits }: Fetch) -> Result<Page> {
        let behind = after.is_none_or(|after| after + 1 < self.published.load(Ordering::Relaxed));
        let _turn = if behind { Some(self.turns_after(after)?.acquire().await) } else { None };
        if behind && self.cache.lock().is_outgrown() {
            return Err(ServiceError::Overloaded("too much history is being read".into()));
        }
        let wait = if waits && !behind { SERVICE_WAIT } else { Duration::ZERO };
        let (page, mut is_lost) = self.detected(after, wait, form).await?;
        self.note_published(page.published);
        self.cache.lock().learn(&page.losses);
        let (mut entries, mut through) = (BTreeMap::new(), page.through);
        let needs_triage =
            self.tells_triage || (self.dealing.is_some() && needs_visits(&page.slices));
        if let Some(triage) = self.triage.as_ref().filter(|_| needs_triage && after < Some(through))
        {
            let after = self.or_oldest(after).await?;
            let (began, mut triaged) = (Instant::now(), triage.page(after, through).await?);
            while !self.tells_triage && triaged.through <= after && began.elapsed() < VISITS_WAIT {
                triaged = triage.page(after, through).await?;
            }
            (entries, through) = (triaged.slices, triaged.through);
            if let Some(loss) = triaged.loss {
                let steps_over = |it: &Dealing| it.steps_over(after + 1..=through);
                if !self.dealing.as_ref().is_some_and(steps_over) && !form.is_remains {
                    return Err(ServiceError::Rejected(towards_remains(&loss, after)));
                }
                is_lost = true;
            }
            if !self.tells_triage {
                for notes in entries.values_mut() {
                    *notes =
                        Notes { visits: std::mem::take(&mut notes.visits), ..Notes::default() };
                }
            }
        }
        if let Some(after) = after.filter(|_| form.is_remains && !is_lost) {
            // The file has been put back. Only the slice that the reader is in keeps its numbering.
            through = through.min(after + 1);
        }
        let mut all = BTreeMap::from_iter(page.slices.into_iter().map(|it| (it.slice, it)));
        let mut resets = Vec::from_iter(page.losses.resets.iter().map(|reset| reset.slice));
        if !resets.is_empty() {
            let after = self.or_oldest(after).await?;
            resets.retain(|slice| *slice > after);
        }
        for slice in entries.keys().copied().chain(resets) {
            all.entry(slice).or_insert_with(|| Arc::new(SliceEvents { slice, events: Vec::new() }));
        }
        all.retain(|slice, _| *slice <= through);
        if let Some(dealing) = &self.dealing {
            let page = Page {
                slices: Vec::new(),
                through,
                published: page.published,
                losses: page.losses,
            };
            return self.deal(dealing, (after, form), all, entries, page).await;
        }
        let mut slices = Vec::with_capacity(all.len());
        for (slice, events) in all {
            let notes = entries.remove(&slice).unwrap_or_default();
            slices.push(
                self.render(events, notes, &page.losses, form, slice == page.published).await?,
            );
        }
        Ok(Page { slices, through, published: page.published, losses: page.losses })
    }

    /// The slice that a reader's first one follows.
    async fn or_oldest(&self, after: Option<Slice>) -> Result<Slice> {
        match after {
            Some(after) => Ok(after.max(self.service.charter()?.first_slice - 1)),
            None => Ok(self.service.status().await?.retained_from - 1),
        }
    }

    /// The next events of detection, and whether they only bridge a lost file.
    async fn detected(
        &self,
        after: Option<Slice>,
        wait: Duration,
        form: Form,
    ) -> Result<(FeedPage, bool)> {
        match (self.service.feed(after, wait).await, self.told()) {
            (Err(ServiceError::Rejected(loss)), Some(triage)) => {
                let after = self.or_oldest(after).await?;
                if !form.is_remains {
                    return Err(ServiceError::Rejected(towards_remains(&loss, after)));
                }
                Ok((triage.bridge_loss(after).await?, true))
            }
            (page, _) => Ok((page?, false)),
        }
    }

    /// Fills a page with the tenants' shares. An event does not list all its members, so this needs rosters.
    async fn deal(
        &self,
        dealing: &Dealing,
        (after, form): (Option<Slice>, Form),
        all: BTreeMap<Slice, Arc<SliceEvents>>,
        mut entries: BTreeMap<Slice, Notes>,
        mut page: Page,
    ) -> Result<Page> {
        let cached = all.keys().map(|slice| self.cached(*slice, form)).collect::<Option<Vec<_>>>();
        if let Some(slices) = cached.filter(|it| !it.is_empty()) {
            return Ok(Page { slices, ..page });
        }
        let (charter, secret) = (self.service.charter()?, dealing.secret(&*self.service).await?);
        // A roster that was carried from before a loss has groups that a stored one lacks.
        let is_past_losses = |after: &Slice| {
            page.losses.restarts.last() <= Some(after) && page.losses.reset_after(*after).is_none()
        };
        let mut known = match after.zip(self.told()).filter(|_| form.is_remains) {
            Some((after, triage)) => Some(triage.likely_groups(after).await?),
            None => after.filter(is_past_losses).and_then(|after| dealing.take_roster(after)),
        };
        for (slice, events) in all {
            let mut roster = match known.take() {
                Some(roster) => roster,
                None if slice <= charter.first_slice => Arc::default(),
                None => self.groups(slice - 1).await?,
            };
            let (settings, secret) = (charter.settings, secret.clone());
            let mut entries = entries.remove(&slice).unwrap_or_default();
            let restated = std::mem::take(&mut entries.restated);
            let reset = self.restatement(slice, restated, &page.losses, form).await?;
            let (first_index, lost) = (
                form.first_index(&page.losses, slice),
                self.lost_groups(&page.losses, slice).await?,
            );
            let job = move || {
                let events = with_lost_ends(events, lost, Arc::make_mut(&mut roster));
                let shares = Dealer::deal(
                    (&settings, &secret, first_index),
                    &events,
                    &entries,
                    Arc::make_mut(&mut roster),
                );
                let resets = reset.map(|it| it.shares(&settings, &secret)).unwrap_or_default();
                (
                    Arc::new(Rendered::of_shares(
                        (slice, first_index),
                        form.framing,
                        shares,
                        resets,
                    )),
                    roster,
                )
            };
            let lane = if slice == page.published { &self.head_lane } else { &self.backlog_lane };
            let (rendered, roster) = lane.run(job).await;
            self.cache.lock().put(form, rendered.clone());
            page.slices.push(rendered);
            known = Some(roster);
        }
        if let Some(roster) = known.filter(|_| after <= Some(page.through) && !form.is_remains) {
            dealing.keep_roster(page.through, roster);
        }
        Ok(page)
    }

    /// Triage, if its events are told.
    fn told(&self) -> Option<&Arc<dyn TriageFeed>> {
        self.triage.as_ref().filter(|_| self.tells_triage)
    }

    async fn groups(&self, slice: Slice) -> Result<Arc<Roster>> {
        match (self.service.groups(Some(slice)).await, &self.triage) {
            (Err(ServiceError::Rejected(_)), Some(triage)) => triage.groups(slice).await,
            (found, _) => Ok(found?.1),
        }
    }

    /// What is open after a slice, if that has a reset.
    async fn restatement(
        &self,
        slice: Slice,
        alerts: Vec<Entry>,
        losses: &Losses,
        form: Form,
    ) -> Result<Option<Restatement>> {
        let Some(reset) = losses.reset_at(slice) else { return Ok(None) };
        let groups = match &self.triage {
            Some(triage) => triage.likely_groups(slice).await?,
            None => self.groups(slice).await?,
        };
        let open = (Arc::unwrap_or_clone(groups), self.service.open_episodes(slice).await?, alerts);
        Ok(Some(Restatement::new(reset, form.first_index(losses, slice), open)))
    }

    async fn lost_groups(&self, losses: &Losses, slice: Slice) -> Result<Roster> {
        match self.told().filter(|_| losses.restarts.contains(&slice)) {
            Some(triage) => triage.lost_groups(slice).await,
            None => Ok(Roster::default()),
        }
    }

    async fn render(
        self: &Arc<Self>,
        events: Arc<SliceEvents>,
        Notes { entries, restated, .. }: Notes,
        losses: &Losses,
        form: Form,
        at_head: bool,
    ) -> Result<Arc<Rendered>> {
        let first_index = form.first_index(losses, events.slice);
        let is_alike = move |it: &Arc<Rendered>| it.first_index == first_index;
        if let Some(rendered) = self.cached(events.slice, form).filter(is_alike) {
            return Ok(rendered);
        }
        let (source, settings) = (self.clone(), self.service.charter()?.settings);
        let reset = self.restatement(events.slice, restated, losses, form).await?;
        // The job ahead of this one in the lane may be for the same slice.
        let job = move || {
            source.cached(events.slice, form).filter(is_alike).unwrap_or_else(|| {
                let reset = reset.map(|it| it.lines(&settings)).unwrap_or_default();
                let rendered = Arc::new(Rendered::new(
                    &settings,
                    &events,
                    (&entries, reset),
                    first_index,
                    form,
                ));
                source.cache.lock().put(form, rendered.clone());
                rendered
            })
        };
        Ok(if at_head { &self.head_lane } else { &self.backlog_lane }.run(job).await)
    }

    fn cached(&self, slice: Slice, form: Form) -> Option<Arc<Rendered>> {
        let mut cache = self.cache.lock();
        cache.trim();
        cache.slices.peek(&(slice, form)).map(|(rendered, _)| rendered.clone())
    }
}

/// Adds the ends of lost groups to a slice, and those groups to the roster of the slice before.
fn with_lost_ends(events: Arc<SliceEvents>, lost: Roster, before: &mut Roster) -> Arc<SliceEvents> {
    if lost.groups.is_empty() {
        return events;
    }
    before.groups.extend(lost.groups.clone());
    SliceEvents::merge(events.slice, vec![lost.into_ends(), events.events.clone()]).into()
}

/// Slices in the order of their rendering, with its time.
struct Cache {
    slices: LruCache<(Slice, Form), (Arc<Rendered>, Instant)>,
    bytes: usize,
    /// For what slow readers hold. The cache itself takes half as much.
    bytes_max: usize,
    evicted: Evicted<Rendered>,
    /// Those of the first page that told of the latest restart or reset.
    losses: Losses,
}

impl Cache {
    /// Drops all that was rendered before a loss.
    fn learn(&mut self, losses: &Losses) {
        if losses.restarts.last() > self.losses.restarts.last()
            || losses.resets != self.losses.resets
        {
            (self.losses, self.bytes) = (losses.clone(), 0);
            self.slices.clear();
        }
    }

    fn is_outgrown(&self) -> bool {
        let held = self.evicted.held();
        let bytes: usize = held.iter().map(|rendered| rendered.size_bytes).sum();
        held.len() >= HELD_SLICES_MIN && bytes > self.bytes_max
    }

    fn put(&mut self, form: Form, rendered: Arc<Rendered>) {
        self.bytes += rendered.size_bytes;
        let replaced = self.slices.put((rendered.slice, form), (rendered, Instant::now()));
        self.bytes -= replaced.map_or(0, |(rendered, _)| rendered.size_bytes);
        self.trim();
    }

    fn trim(&mut self) {
        while let Some((_, (oldest, made))) = self.slices.peek_lru() {
            let too_big = self.bytes > self.bytes_max / 2 && self.slices.len() > 1;
            if !too_big && made.elapsed() < CACHE_AGE_MAX {
                break;
            }
            self.bytes -= oldest.size_bytes;
            self.evicted.push(oldest.clone());
            self.slices.pop_lru();
        }
    }
}
