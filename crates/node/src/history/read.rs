//! Reading history from whichever holder has a good copy of each piece.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_history::{Damage, Entry, Index, Kind, Segment, overlaps};
use convoy_net::{Address, Lane};
use convoy_replica::{GroupId, Loss, is_damage};
use convoy_service::{LostFile, ServiceError};
use futures::future::join_all;
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::HistoryNode;
use super::folder::{Folder, PIECE_BYTES};
use super::inherit::is_unexplained;
use super::logs::date_of;
use super::{GRACE, lost_file, missed, remote};
use crate::rpc::{Call, Fault, PATIENCE, Result, Tagged, unavailable};

const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// How long a holder has a read to itself. One whose disk hangs still takes calls.
pub(super) const HEAD_START: Duration = Duration::from_secs(2);
const READ_TIME_MAX: Duration = Duration::from_secs(60);

/// Asks for bytes of a file, unchecked. Any node that has the file answers, current or not.
#[derive(Serialize, Deserialize)]
pub struct ReadPiece {
    group: GroupId,
    file_name: String,
    bytes: Range<u64>,
}

impl Call for ReadPiece {
    const LANE: Lane = Lane::Bulk;
    /// `None` only if the disk does not have them, since that may end in the file's loss.
    type Reply = Option<Bytes>;

    async fn serve(self, node: &Arc<HistoryNode>, _: Bytes) -> Result<Option<Bytes>> {
        let Self { group, file_name, bytes } = self;
        match Folder::new(node, group).read(&file_name, bytes).await {
            Ok(piece) => Ok(Some(piece)),
            Err(error) if is_damage(&error) => Ok(None),
            Err(error) => {
                let cause = format!("{} cannot read {file_name}: {error}", node.config.address);
                node.of(group)?.suspect(file_name);
                Err(unavailable(cause))
            }
        }
    }
}

/// Tells a holder that a read of one of its files has failed, so that it checks and repairs it.
#[derive(Serialize, Deserialize)]
pub struct Suspect {
    group: GroupId,
    file_name: String,
}

impl Call for Suspect {
    type Reply = ();

    async fn serve(self, node: &Arc<HistoryNode>, _: Bytes) -> Result<()> {
        node.of(self.group)?.suspect(self.file_name);
        Ok(())
    }
}

/// What a reader has listed.
#[derive(Default, Serialize, Deserialize)]
pub struct Holding {
    /// Those of the segments, which an upload or a rewritten object keeps.
    names: BTreeSet<String>,
    /// The names of those files that it reads from the disks. One that the log still had goes by the
    /// log's name for it.
    files: Vec<String>,
}

impl Holding {
    pub fn add_segment(&mut self, segment: &Segment) {
        self.names.insert(segment.name.clone());
        self.files.extend(segment.remote.is_none().then(|| segment.file_name()));
    }

    pub fn add_file_of_log(&mut self, name: &str) {
        self.names.insert(name.into());
        self.files.push(name.into());
    }
}

/// Asks a holder to keep some files a while longer, if they have been struck off.
#[derive(Serialize, Deserialize)]
pub struct Hold(GroupId, Holding);

impl Call for Hold {
    type Reply = ();

    async fn serve(self, node: &Arc<HistoryNode>, _: Bytes) -> Result<()> {
        let Self(group, Holding { names, files }) = self;
        let (history, now) = (node.of(group)?, Instant::now());
        let state = &mut *history.state.lock();
        for (segment, until) in &mut state.retired {
            if names.contains(&segment.name) {
                *until = now + GRACE;
            }
        }
        state.held.retain(|_, until| *until > now);
        state.held.extend(names.into_iter().map(|name| (name, now + GRACE)));
        state.held_files.retain(|_, until| *until > now);
        state.held_files.extend(files.into_iter().map(|name| (name, now + GRACE)));
        Ok(())
    }
}

/// Keeps files readable for as long as it is polled.
pub async fn hold(node: Arc<HistoryNode>, group: GroupId, holding: Holding) {
    let call = Hold(group, holding);
    loop {
        sleep(GRACE / 3).await;
        tell_holders(&node, group, &call).await;
    }
}

/// For a call that can do without any holder.
pub(super) async fn tell_holders<C: Tagged>(
    node: &HistoryNode,
    group: GroupId,
    call: &C,
) -> Vec<C::Reply> {
    let holders = holders(node, group).unwrap_or_default();
    let calls = holders.iter().map(|it| timeout(HEAD_START, node.call(it, call, Bytes::new())));
    join_all(calls).await.into_iter().flatten().flatten().collect()
}

/// Asks the holders in turn until one has what is wanted, which is `None` if all say that they do
/// not. It gives none up for being slow, but asks the next as well.
pub async fn first_to_have<T, F: Future<Output = Result<Option<T>>>>(
    node: &HistoryNode,
    group: GroupId,
    ask: impl Fn(Address) -> F,
) -> Result<Option<T>> {
    let mut unasked = holders(node, group)?.into_iter();
    let (mut asked, mut outcome) = (FuturesUnordered::new(), Ok(None));
    loop {
        asked.extend(unasked.next().map(&ask));
        let patience = if unasked.len() > 0 { HEAD_START } else { READ_TIME_MAX };
        match timeout(patience, asked.next()).await {
            Ok(None) => return outcome,
            Ok(Some(Ok(None))) => {}
            Ok(Some(Err(fault))) => outcome = Err(fault),
            Ok(Some(found)) => return found,
            Err(_) if unasked.len() > 0 => {}
            Err(_) => return Err(Fault::Slow(node.view()?.topology.name(group))),
        }
    }
}

/// This node first, if it is one of them, and those that falter last.
pub(super) fn holders(node: &HistoryNode, group: GroupId) -> Result<Vec<Address>> {
    let mut holders = node.view()?.topology.holders(group);
    holders.sort_by_cached_key(|(id, address)| match *id == node.id {
        true => (node.peers.is_slow(), false),
        false => (!node.is_up(address), true),
    });
    Ok(holders.into_iter().map(|(_, address)| address).collect())
}

pub(super) async fn read_from(
    node: &HistoryNode,
    holder: &str,
    group: GroupId,
    file_name: String,
    bytes: Range<u64>,
) -> Result<Option<Bytes>> {
    let call = ReadPiece { group, file_name, bytes };
    if holder == node.config.address {
        call.serve(&node.shared(), Bytes::new()).await
    } else {
        node.call(holder, &call, Bytes::new()).await
    }
}

/// A segment whose index has been read.
pub struct Reader {
    node: Arc<HistoryNode>,
    group: GroupId,
    segment: Arc<Segment>,
    /// How long to wait for a holder that does not answer, if no other has the piece.
    patience: Duration,
    pub index: Index,
    /// The whole file, if it had to be read for the index.
    whole: Option<Bytes>,
}

impl Reader {
    pub async fn open(
        node: &HistoryNode,
        group: GroupId,
        segment: Segment,
        patience: Duration,
    ) -> Result<Self> {
        let (place, segment) = (Index::place_in(&segment), Arc::new(segment));
        let (node, index) = (node.shared(), Index::default());
        let mut reader =
            Self { node, group, segment: segment.clone(), patience, index, whole: None };
        let is_whole = place == (0..segment.length);
        let parse =
            move |bytes: Bytes| Ok((Index::read(&segment, &bytes)?, is_whole.then_some(bytes)));
        (reader.index, reader.whole) = reader.fetch(place, parse).await?;
        Ok(reader)
    }

    /// All of a file of fixes that a log has written.
    pub fn into_whole(self) -> Bytes {
        self.whole.expect("a file without an index is read whole")
    }

    /// Lets go of the file, if it has had to read all of it.
    pub fn by_pieces(self) -> Self {
        Self { whole: None, ..self }
    }

    /// Every piece in order, read up to so many at a time. It holds no more of the file than that.
    pub fn into_stream(mut self, at_a_time: usize) -> BoxStream<'static, Result<Bytes>> {
        self.whole = None;
        let entries = std::mem::take(&mut self.index.entries);
        let runs =
            Vec::from_iter(runs(&entries).flat_map(|run| run.chunks(at_a_time)).map(<[_]>::to_vec));
        let reader = Arc::new(self);
        let read = move |run: Vec<Entry>| {
            let reader = reader.clone();
            async move { reader.read(&run).await }
        };
        stream::iter(runs)
            .then(read)
            .map_ok(|pieces| stream::iter(pieces).map(Ok))
            .try_flatten()
            .boxed()
    }

    /// The pieces of a run of entries that lie side by side.
    pub async fn read(&self, run: &[Entry]) -> Result<Vec<Bytes>> {
        let (run, bytes) = (run.to_vec(), run[0].bytes.start..run[run.len() - 1].bytes.end);
        if let Some(whole) = &self.whole {
            return Ok(run.iter().map(|entry| cut(whole, 0, entry)).collect());
        }
        let split = move |all: Bytes| {
            let pieces = run.iter().map(|entry| (entry, cut(&all, bytes.start, entry)));
            pieces.map(|(entry, piece)| entry.check(&piece).map(|()| piece)).collect()
        };
        self.fetch(bytes, split).await
    }

    async fn fetch<T: Send + 'static>(
        &self,
        bytes: Range<u64>,
        check: impl Fn(Bytes) -> std::result::Result<T, Damage> + Clone + Send + 'static,
    ) -> Result<T> {
        let (node, group, deadline) = (&self.node, self.group, Instant::now() + self.patience);
        let good = |found: Option<Bytes>| {
            let check = check.clone();
            node.env.background.run(move || check(found?).ok())
        };
        let suspect = &Suspect { group, file_name: self.segment.file_name() };
        let from_holder = |holder: Address| {
            let (name, bytes) = (self.segment.file_name(), bytes.clone());
            async move {
                let good = good(read_from(node, &holder, group, name, bytes).await?).await;
                if good.is_none() {
                    node.call(&holder, suspect, Bytes::new()).await.ok();
                }
                Ok(good)
            }
        };
        let (mut is_absent, mut warn_at) = (false, Some(Instant::now() + PATIENCE));
        loop {
            let found = match self.segment.remote {
                None => first_to_have(node, group, from_holder).await,
                Some(_) => match remote::read(node, group, &self.segment, bytes.clone()).await {
                    Ok(found) => {
                        is_absent = found.is_none();
                        Ok(good(found).await)
                    }
                    Err(fault) => Err(fault),
                },
            };
            match found {
                Ok(Some(good)) => return Ok(good),
                Ok(None) => break,
                Err(fault) if Instant::now() >= deadline => return Err(fault),
                Err(fault) => {
                    if warn_at.take_if(|at| *at <= Instant::now()).is_some() {
                        let name = &suspect.file_name;
                        tracing::warn!(group, name, %fault, "a read waits for a file of history");
                    }
                    sleep(RETRY_PAUSE).await;
                }
            }
        }
        if self.segment.remote.is_some() {
            tell_holders(node, group, suspect).await;
        }
        let file = lost_file(&node.view()?.topology, group, &self.segment);
        if is_absent {
            let asked = missed::ask_others(node, group, &self.segment, false);
            let answer = timeout(self.patience.max(PATIENCE), asked).await;
            if let Some(doubt) = answer.map_err(|_| Fault::Slow(file.log.clone()))? {
                return Err(doubt.into_fault());
            }
        }
        // Callers go on without a lost file. One that has only been replaced must have them list again.
        let may_be_replaced = is_absent || (self.segment.remote.is_none() && !self.is_known_lost());
        if may_be_replaced && !is_unexplained(node, group, &self.segment).await? {
            let name = &suspect.file_name;
            return Err(unavailable(format!("{name} has just expired, or been rewritten")));
        }
        Err(ServiceError::Rejected(file.to_string()).into())
    }

    fn is_known_lost(&self) -> bool {
        self.node.of(self.group).is_ok_and(|history| history.state.lock().is_lost(&self.segment))
    }
}

fn cut(bytes: &Bytes, start: u64, entry: &Entry) -> Bytes {
    bytes.slice((entry.bytes.start - start) as usize..(entry.bytes.end - start) as usize)
}

/// Groups entries into runs that are worth one read each.
pub fn runs(entries: &[Entry]) -> impl Iterator<Item = &[Entry]> {
    entries.chunk_by(|a, b| {
        a.bytes.end == b.bytes.start && a.bytes.start / PIECE_BYTES == b.bytes.start / PIECE_BYTES
    })
}

/// Reads a file that a log has written, through this node's copy, wherever it is by now. A file of
/// fixes is found only until it has been merged, and while it is held.
pub async fn read_file(node: &HistoryNode, group: GroupId, name: &str) -> Result<Bytes> {
    let replica = node.replica(group).ok_or(Fault::Elsewhere(None))?;
    let (history, settings) = (node.of(group)?, node.known_charter()?.settings);
    let date_ms = date_of(name, &settings);
    let may_hold = |segment: &&Segment| match segment.index {
        None => segment.name == name,
        Some(_) => date_ms.is_some_and(|at_ms| overlaps(segment.span_ms, &(at_ms..at_ms + 1))),
    };
    let candidates = || -> Vec<Segment> {
        let state = history.state.lock();
        let retired = state.retired.iter().map(|(segment, _)| segment);
        state.catalog.segments.iter().chain(retired).filter(may_hold).cloned().collect()
    };
    if let Ok(file) = replica.files().read(name).await {
        return Ok(file);
    }
    for segment in candidates() {
        let kind = segment.kind;
        let reader = Reader::open(node, group, segment, Duration::ZERO).await?;
        match (kind, &reader.whole, reader.index.file(name)) {
            (Kind::Fixes | Kind::Late, Some(whole), _) => return Ok(whole.clone()),
            (Kind::Pack, _, Some(entry)) => {
                return Ok(reader.read(std::slice::from_ref(entry)).await?.remove(0));
            }
            _ => {}
        }
    }
    // A copy that has restarted keeps a held file without knowing its segment.
    let is_held = history.state.lock().held_files.contains_key(name);
    if is_held && let Ok(Some(file)) = history.folder.read_of_log(name).await {
        return Ok(file);
    }
    let is_it = |loss: &Loss| loss.group == group && loss.name == name;
    match (date_ms, node.host.store().losses().into_iter().find(is_it)) {
        (Some(_), Some(loss)) => {
            let log = node.view()?.topology.name(group);
            let file = LostFile { log, name: loss.file_name(), received_ms: None };
            Err(ServiceError::Rejected(file.to_string()).into())
        }
        _ => Err(Fault::Elsewhere(None)),
    }
}
