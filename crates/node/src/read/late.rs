//! A shard's late fixes, each once, and without those that were also saved in time.
//!
//! A repeat may lie in any earlier file. So the fixes are taken a [`Sieve`] at a time, in the order of
//! their vehicles, and each sieve is held against those blocks of other files that have its vehicles.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use convoy_core::time::TIME_END_MS;
use convoy_core::{Millis, ReceivedBatch, Vehicle};
use convoy_formats::archive::{decode_block, last_vehicle};
use convoy_history::{Entry, Erasure, Filter, Index, Kind, Sieve, Span, overlaps};
use convoy_service::ServiceError;
use futures::TryStreamExt;
use futures::future::OptionFuture;
use tokio::sync::OwnedSemaphorePermit;

use super::ReadNode;
use super::export::{Listing, PATIENCE, Query, ReadArchive, Source, read_on_a_holder};
use crate::history::read::{Reader, runs};
use crate::rpc::{Fault, Result, unavailable};

/// Some 400,000 fixes of few vehicles, or a third as many of one fix each.
const SIEVE_BYTES: usize = 32 << 20;

/// Whether a vehicle that has just been erased has late fixes. A repeat can be kept after an erasure's
/// bound is found and before its tombstone is in the log. A second erasure takes it, and leaves no such gap.
pub async fn may_have_slipped_in(node: &ReadNode, vehicle: Vehicle, order_ms: Millis) -> bool {
    /// More than this node's clock and the shard's can differ by.
    const MARGIN_MS: Millis = 60_000;
    let first = async {
        super::export::stream_rows(
            node.shared(),
            order_ms - MARGIN_MS..TIME_END_MS,
            Some(vehicle),
            Kind::Late,
            false,
        )
        .await?
        .try_next()
        .await
    };
    !matches!(first.await, Ok(None))
}

/// The time from which on no copy of a fix has expired, if those that were received before
/// `kept_from_ms` have. `None` while retention has deleted nothing.
fn whole_from_ms(node: &ReadNode, kept_from_ms: Millis) -> Result<Option<Millis>> {
    let charter = node.known_charter()?;
    let has_expired = kept_from_ms > charter.settings.start_of(charter.first_slice);
    Ok(has_expired.then(|| kept_from_ms + charter.settings.ahead_ms_max))
}

/// A file whose blocks can be read one by one.
enum File {
    Stored(Reader),
    /// An entry's `bytes` are the number of its block.
    InHand(Index, Vec<Bytes>),
}

impl File {
    fn in_hand(blocks: Vec<Bytes>, span_ms: Span) -> Result<Self> {
        let describe = |(number, block): (u64, &Bytes)| {
            let key = last_vehicle(block).map_err(unavailable)?.to_vec();
            Ok(Entry { key, bytes: number..number + 1, checksum: 0, span_ms })
        };
        let entries = (0..).zip(&blocks).map(describe).collect::<Result<_>>()?;
        Ok(Self::InHand(Index { entries }, blocks))
    }

    fn index(&self) -> &Index {
        match self {
            Self::Stored(reader) => &reader.index,
            Self::InHand(index, _) => index,
        }
    }

    async fn read(&self, run: &[Entry]) -> Result<Vec<Bytes>> {
        match self {
            Self::Stored(reader) => reader.read(run).await,
            Self::InHand(_, blocks) => {
                Ok(run.iter().map(|it| blocks[it.bytes.start as usize].clone()).collect())
            }
        }
    }
}

/// One series of files. The last is made of the fixes that are in no file yet.
struct Series {
    query: Query,
    sources: Vec<Source>,
    unfiled: Vec<Bytes>,
    spans_ms: Vec<Span>,
    erasures: Vec<Erasure>,
}

impl Series {
    fn new(query: Query, listing: Listing) -> Self {
        let Listing { sources, unfiled, unfiled_span_ms, erasures, .. } = listing;
        let spans_ms = sources.iter().map(Source::span_ms).chain(unfiled_span_ms).collect();
        Self { query, sources, unfiled, spans_ms, erasures }
    }

    async fn open(&self, node: &Arc<ReadNode>, number: usize) -> Result<File> {
        let blocks = match (self.sources.get(number), &self.query.vehicles) {
            (None, _) => self.unfiled.clone(),
            (Some(Source::History(segment)), None) => {
                let group = node.log_of(self.query.shard)?;
                let reader =
                    Reader::open(&node.histories, group, segment.clone(), PATIENCE).await?;
                return Ok(File::Stored(reader.by_pieces()));
            }
            (Some(source), _) => {
                let call = ReadArchive(self.query.clone(), source.clone());
                read_on_a_holder(node.clone(), call).await?
            }
        };
        File::in_hand(blocks, self.spans_ms[number])
    }
}

pub struct LateReader {
    node: Arc<ReadNode>,
    /// What is asked for.
    query: Query,
    erasures: Vec<Erasure>,
    /// The late files, and then the timely ones of each shard that has held these vehicles.
    series: Vec<Series>,
    /// The lists of repeats.
    repeats: Series,
    /// See [`whole_from_ms`].
    whole_from_ms: Option<Millis>,
    /// The late files that have been opened.
    files: BTreeMap<usize, Arc<File>>,
    /// The blocks that are still to be read, each with its file's number.
    unread: VecDeque<(usize, Entry)>,
}

impl LateReader {
    /// It reads the files that were received from `kept_from_ms` on. Each listing must have all the
    /// retained files of its kind until the window's end.
    pub async fn new(
        node: Arc<ReadNode>,
        mut query: Query,
        kept_from_ms: Millis,
        mut late: Listing,
        timely: Vec<(usize, Listing)>,
    ) -> Result<Self> {
        let whole_from_ms = whole_from_ms(&node, kept_from_ms)?;
        if whole_from_ms.is_some() {
            // A late file may outlast the list of its expired repeats.
            query.window.start = query.window.start.max(kept_from_ms);
        }
        let whole = |shard, kind| Query {
            shard,
            kind,
            window: Millis::MIN..query.window.end,
            ..query.clone()
        };
        let erasures = late.erasures.clone();
        let sources = std::mem::take(&mut late.repeats);
        let repeats = Series {
            query: whole(query.shard, Kind::Repeats),
            spans_ms: sources.iter().map(Source::span_ms).collect(),
            sources,
            unfiled: Vec::new(),
            erasures: Vec::new(),
        };
        let late = Series::new(whole(query.shard, Kind::Late), late);
        let timely =
            timely.into_iter().map(|(shard, it)| Series::new(whole(shard, Kind::Fixes), it));
        let (mut files, mut unread) = (BTreeMap::new(), Vec::new());
        for (number, span_ms) in late.spans_ms.iter().enumerate() {
            if overlaps(*span_ms, &(kept_from_ms.max(query.window.start)..query.window.end)) {
                let file = late.open(&node, number).await?;
                let blocks = file.index().blocks(&query.window, query.vehicles.as_deref());
                unread.extend(blocks.into_iter().map(|entry| (number, entry)));
                files.insert(number, Arc::new(file));
            }
        }
        unread.sort_by(|a, b| a.1.key.cmp(&b.1.key));
        let series = [late].into_iter().chain(timely).collect();
        Ok(Self {
            node,
            query,
            erasures,
            series,
            repeats,
            whole_from_ms,
            files,
            unread: unread.into(),
        })
    }

    /// The next fixes, or `None` after the last.
    pub async fn next(&mut self) -> Result<Option<Vec<ReceivedBatch>>> {
        let Some((mut sieve, _room)) = self.next_sieve().await? else { return Ok(None) };
        if let Some(whole_from_ms) = self.whole_from_ms {
            for number in 0..self.repeats.sources.len() {
                match self.strike_listed(&mut sieve, number, whole_from_ms).await {
                    // The repeats of a lost list are shown.
                    Ok(()) | Err(Fault::Service(ServiceError::Rejected(_))) => {}
                    Err(fault) => return Err(fault),
                }
            }
        }
        Ok(Some(self.node.env.background.run(move || sieve.into_batches()).await))
    }

    /// The next fixes, held against those that are still stored, and the room that they take.
    pub async fn next_sieve(&mut self) -> Result<Option<(Sieve, Option<OwnedSemaphorePermit>)>> {
        // A person or an erasure waits for one vehicle's few fixes, which must not queue behind a backlog's.
        let is_bulk = self.query.vehicles.is_none() && !self.unread.is_empty();
        let room =
            OptionFuture::from(is_bulk.then(|| self.node.account.reserve(SIEVE_BYTES))).await;
        let mut sieve = self.fill().await?;
        if sieve.is_empty() {
            return Ok(None);
        }
        for series in (0..self.series.len()).rev() {
            for number in 0..self.series[series].spans_ms.len() {
                match self.strike(&mut sieve, series, number).await {
                    // No export has the fixes of a file that is lost.
                    Ok(()) | Err(Fault::Service(ServiceError::Rejected(_))) => {}
                    Err(fault) => return Err(fault),
                }
            }
        }
        Ok(Some((sieve, room)))
    }

    /// Strikes out what one list has of the repeats of fixes that may have expired.
    async fn strike_listed(
        &self,
        sieve: &mut Sieve,
        number: usize,
        whole_from_ms: Millis,
    ) -> Result<()> {
        if !overlaps(self.repeats.spans_ms[number], &self.query.window) {
            return Ok(());
        }
        let vehicles = sieve.vehicles_in(&(Millis::MIN..=whole_from_ms), true);
        if vehicles.is_empty() {
            return Ok(());
        }
        let file = self.repeats.open(&self.node, number).await?;
        for run in runs(&file.index().blocks(&self.query.window, Some(&vehicles))) {
            for block in file.read(run).await? {
                self.give_way().await;
                let mut taken = std::mem::take(sieve);
                let strike = move || {
                    taken.strike_listed(&decode_block(&block).map_err(unavailable)?, whole_from_ms);
                    Result::Ok(taken)
                };
                *sieve = self.node.env.background.run(strike).await?;
            }
        }
        Ok(())
    }

    async fn give_way(&self) {
        if self.query.vehicles.is_none() {
            self.node.give_way_to_alerts().await;
        }
    }

    async fn fill(&mut self) -> Result<Sieve> {
        let mut sieve = Sieve::default();
        let ahead_ms_max = self.node.known_charter()?.settings.ahead_ms_max;
        while sieve.bytes() < SIEVE_BYTES
            && let Some((number, entry)) = self.unread.pop_front()
        {
            self.give_way().await;
            let block = self.files[&number].read(std::slice::from_ref(&entry)).await?.remove(0);
            let (query, erasures) = (self.query.clone(), self.erasures.clone());
            let add = move || {
                let rows = query.decode(&block, &erasures)?;
                sieve.add(&rows, (number, entry.bytes.start), ahead_ms_max);
                Result::Ok(sieve)
            };
            sieve = self.node.env.background.run(add).await?;
        }
        Ok(sieve)
    }

    /// Strikes out the fixes that repeat those of one file.
    async fn strike(&mut self, sieve: &mut Sieve, series: usize, number: usize) -> Result<()> {
        let (settings, is_late) = (self.node.known_charter()?.settings, series == 0);
        let (first_ms, last_ms) = self.series[series].spans_ms[number];
        let delay_ms_max =
            if is_late { first_ms } else { settings.slice_ms + settings.lateness_ms };
        let times_ms = first_ms - delay_ms_max..=last_ms + settings.ahead_ms_max;
        let vehicles = sieve.vehicles_in(&times_ms, is_late);
        if vehicles.is_empty() {
            return Ok(());
        }
        let file = match self.files.get(&number).filter(|_| is_late) {
            Some(file) => file.clone(),
            None => Arc::new(self.series[series].open(&self.node, number).await?),
        };
        if is_late {
            self.files.insert(number, file.clone());
        }
        for run in runs(&file.index().blocks(&(Millis::MIN..Millis::MAX), Some(&vehicles))) {
            for (entry, block) in run.iter().zip(file.read(run).await?) {
                self.give_way().await;
                let (id, mut taken) = ((number, entry.bytes.start), std::mem::take(sieve));
                let erased = Filter {
                    keep_from_ms: Millis::MIN,
                    erasures: self.series[series].erasures.clone(),
                };
                let strike = move || {
                    taken.strike(
                        &decode_block(&block).map_err(unavailable)?,
                        &erased,
                        is_late.then_some(id),
                    );
                    Result::Ok(taken)
                };
                *sieve = self.node.env.background.run(strike).await?;
            }
        }
        Ok(())
    }
}
