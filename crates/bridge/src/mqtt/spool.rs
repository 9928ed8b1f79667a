//! Messages on disk, between their acknowledgement and the cluster's answer.
//!
//! A file is a series of MQTT packets, each behind its length and checksum. The first names the
//! cluster's URLs. A bridge locks its files, and deletes each once all its messages are settled.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io::{self, Read, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bytes::{Buf, BufMut, BytesMut};
use rumqttc::v5::mqttbytes::QoS;
use rumqttc::v5::mqttbytes::v5::{Packet, Publish};
use xxhash_rust::xxh3::xxh3_64;

use crate::record::sync_folder;

const FILE_BYTES_MAX: u64 = 16 << 20;

#[derive(clap::Args)]
#[command(next_help_heading = "MQTT spool")]
pub struct SpoolOptions {
    /// Where messages wait that the cluster cannot take yet. It must outlast the bridge
    /// [default: a folder in $XDG_STATE_HOME/convoy, or in ~/.local/state/convoy]
    #[arg(long, value_name = "DIR")]
    pub spool: Option<PathBuf>,
    /// Leave those messages with the broker, though enough of them then stop all others
    #[arg(long, conflicts_with = "spool")]
    pub no_spool: bool,
}

/// Names a file while the bridge runs.
pub(crate) type Segment = u64;

struct Held {
    path: PathBuf,
    file: File,
    unsettled: usize,
}

pub(crate) struct Spool {
    folder: Option<PathBuf>,
    /// The default folder may be shared with a bridge to another cluster.
    is_named: bool,
    urls: Vec<String>,
    files: BTreeMap<Segment, Held>,
    count: Segment,
    /// The file that is being written.
    open: Option<Segment>,
    is_failing: bool,
}

impl SpoolOptions {
    /// Nothing is created until a message needs it.
    pub(crate) fn open(&self, session: &str, urls: Vec<String>) -> Spool {
        let state =
            std::env::var_os("XDG_STATE_HOME").filter(|it| !it.is_empty()).map(PathBuf::from);
        let state = state.or_else(|| Some(std::env::home_dir()?.join(".local/state")));
        let own =
            state.map(|it| it.join(format!("convoy/spool-{:016x}", xxh3_64(session.as_bytes()))));
        let folder = self.spool.clone().or(own).filter(|_| !self.no_spool);
        let (files, count, open, is_failing) = Default::default();
        Spool { folder, is_named: self.spool.is_some(), urls, files, count, open, is_failing }
    }
}

fn encode(topic: &[u8], payload: &[u8], to: &mut Vec<u8>) {
    let (topic, mut packet) = (String::from_utf8_lossy(topic), BytesMut::new());
    let message = Publish::new(topic, QoS::AtMostOnce, payload.to_vec(), None);
    message.write(&mut packet).expect("it came in such a packet");
    to.put_u32_le(packet.len() as u32);
    to.put_u64_le(xxh3_64(&packet));
    to.put(packet);
}

fn decode(bytes: &mut &[u8]) -> Option<Publish> {
    let mut rest = *bytes;
    let (length, checksum) = (rest.try_get_u32_le().ok()?, rest.try_get_u64_le().ok()?);
    let packet = rest.split_off(..length as usize).filter(|it| xxh3_64(it) == checksum)?;
    let Packet::Publish(message) = Packet::read(&mut packet.into(), None).ok()? else {
        return None;
    };
    *bytes = rest;
    Some(message)
}

impl Spool {
    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    /// The folder's files, oldest first.
    pub fn left_over(&self) -> Result<Vec<PathBuf>> {
        let Some(folder) = self.folder.as_ref().filter(|it| it.exists()) else {
            return Ok(Vec::new());
        };
        let list =
            || fs::read_dir(folder)?.map(|it| Ok(it?.path())).collect::<io::Result<Vec<_>>>();
        let mut paths = list().with_context(|| format!("the spool {}", folder.display()))?;
        paths.retain(|path| path.extension().is_some_and(|it| it == "spool"));
        paths.sort();
        Ok(paths)
    }

    /// A file's messages, unless it is another bridge's. Each must be released.
    pub fn adopt(&mut self, path: &Path) -> Result<Option<(Segment, Vec<Publish>)>> {
        let (name, mut bytes) = (path.display(), Vec::new());
        let mut file = match File::open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            opened => opened.with_context(|| name.to_string())?,
        };
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => return Ok(None),
            locked => locked.with_context(|| name.to_string())?,
        }
        file.read_to_end(&mut bytes).with_context(|| name.to_string())?;
        let mut rest = &bytes[..];
        let urls = decode(&mut rest).map(|it| String::from_utf8_lossy(&it.payload).into_owned());
        let is_ours = |urls: &str| urls.split(' ').any(|url| self.urls.iter().any(|it| it == url));
        if let Some(urls) = urls.filter(|urls| !self.is_named && !is_ours(urls)) {
            eprintln!(
                "{name} waits for {urls}; if that is this cluster, name its folder in --spool"
            );
            return Ok(None);
        }
        let messages = Vec::from_iter(std::iter::from_fn(|| decode(&mut rest)));
        eprintln!("resuming {} messages from {name}", messages.len());
        if !rest.is_empty() {
            // A crash leaves such an end, whose messages were not acknowledged. So does damage.
            let copy = path.with_extension("damaged");
            fs::write(&copy, rest).with_context(|| copy.display().to_string())?;
            eprintln!("its end cannot be read, and is kept in {}", copy.display());
        }
        Ok(Some((self.hold(path.into(), file, messages.len()), messages)))
    }

    fn hold(&mut self, path: PathBuf, file: File, unsettled: usize) -> Segment {
        self.count += 1;
        self.files.insert(self.count, Held { path, file, unsettled });
        self.count
    }

    /// Writes and syncs messages. If that fails they stay with the broker.
    pub fn append<'a>(
        &mut self,
        messages: impl ExactSizeIterator<Item = &'a Publish>,
    ) -> Option<Segment> {
        let (count, mut bytes) = (messages.len(), Vec::new());
        let folder = self.folder.clone().filter(|_| count > 0)?;
        messages.for_each(|it| encode(&it.topic, &it.payload, &mut bytes));
        let written = self.write(&folder, &bytes, count);
        if let (Err(error), false) = (&written, self.is_failing) {
            eprintln!(
                "cannot write to the spool {}: {error}; the broker keeps the messages",
                folder.display()
            );
        }
        self.is_failing = written.is_err();
        written.ok()
    }

    fn write(&mut self, folder: &Path, bytes: &[u8], count: usize) -> io::Result<Segment> {
        // After a failure the file may have a torn end, so it stays closed.
        let segment = match self.open.take().filter(|it| self.files.contains_key(it)) {
            Some(segment) => segment,
            None => self.create(folder)?,
        };
        let held = self.files.get_mut(&segment).expect("it is held");
        held.file.write_all(bytes)?;
        held.file.sync_data()?;
        self.open = (held.file.metadata()?.len() < FILE_BYTES_MAX).then_some(segment);
        held.unsettled += count;
        Ok(segment)
    }

    fn create(&mut self, folder: &Path) -> io::Result<Segment> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        let (now_ns, process) = (jiff::Timestamp::now().as_nanosecond(), std::process::id());
        let (path, mut head) = (folder.join(format!("{now_ns}-{process}.spool")), Vec::new());
        let file = File::create_new(&path)?;
        file.try_lock()?;
        let segment = self.hold(path, file, 0);
        encode(b"urls", self.urls.join(" ").as_bytes(), &mut head);
        (&self.files[&segment].file).write_all(&head)?;
        folder.canonicalize()?.ancestors().try_for_each(sync_folder)?;
        Ok(segment)
    }

    /// One of a file's messages is settled.
    pub fn release(&mut self, segment: Option<Segment>) {
        if let Some(held) = segment.and_then(|it| self.files.get_mut(&it)) {
            held.unsettled -= 1;
        }
    }

    /// Deletes the files that are settled. One that stays is only sent again after a restart.
    pub fn sweep(&mut self) {
        let settled = self.files.extract_if(.., |_, held| held.unsettled == 0);
        settled.for_each(|(_, held)| _ = fs::remove_file(held.path));
    }
}
