//! Messages on disk, between their acknowledgement and the cluster's answer.
//!
//! A file is a series of MQTT packets, each behind its length and checksum. The first names the
//! [`Owner`]. A bridge locks its files, and deletes each once all its messages are settled.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, TryLockError};
use std::io::{self, Read, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bytes::{Buf, BufMut, BytesMut};
use rumqttc::v5::mqttbytes::QoS;
use rumqttc::v5::mqttbytes::v5::{Packet, Publish, PublishProperties};
use xxhash_rust::xxh3::xxh3_64;

use super::TopicOptions;
use super::deliveries::source;
use super::owner::Owner;
use crate::record::sync_folder;

const FILE_BYTES_MAX: u64 = 16 << 20;
const FOLDER_PREFIX: &str = "spool-";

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
    /// The session's file for [`super::deliveries`], without its extension.
    pub session_stem: Option<PathBuf>,
    /// The default folder may be shared with a bridge to another cluster.
    is_named: bool,
    /// It holds the default folders, where a run with other flags may have left files.
    state: Option<PathBuf>,
    owner: Owner,
    files: BTreeMap<Segment, Held>,
    /// For each file that it has met, whether that is its own and yet to be adopted.
    wanted: BTreeMap<PathBuf, bool>,
    /// The other folders that it has said it cannot read.
    unreadable: BTreeSet<PathBuf>,
    count: Segment,
    /// The file that is being written.
    open: Option<Segment>,
    is_failing: bool,
}

pub(crate) fn state_folder() -> Option<PathBuf> {
    let state = std::env::var_os("XDG_STATE_HOME").filter(|it| !it.is_empty()).map(PathBuf::from);
    Some(state.or_else(|| Some(std::env::home_dir()?.join(".local/state")))?.join("convoy"))
}

impl SpoolOptions {
    pub(crate) fn open(&self, state: Option<PathBuf>, session: &str, owner: Owner) -> Spool {
        let name = format!("{:016x}", xxh3_64(session.as_bytes()));
        let own = state.as_ref().map(|it| it.join(format!("{FOLDER_PREFIX}{name}")));
        let folder = self.spool.clone().or(own).filter(|_| !self.no_spool);
        let (files, wanted, unreadable, count, open, is_failing) = Default::default();
        let is_named = self.spool.is_some();
        let session_stem = folder.as_ref().map(|it| it.join(name));
        Spool {
            folder,
            session_stem,
            is_named,
            state,
            owner,
            files,
            wanted,
            unreadable,
            count,
            open,
            is_failing,
        }
    }
}

fn list(folder: &Path) -> io::Result<Vec<PathBuf>> {
    fs::read_dir(folder)?.map(|it| Ok(it?.path())).collect()
}

/// `source` is what [`super::deliveries`] has made of it.
fn encode(topic: &[u8], payload: &[u8], source: Option<&[u8]>, to: &mut Vec<u8>) {
    let (topic, mut packet) = (String::from_utf8_lossy(topic), BytesMut::new());
    let properties = source.map(|it| PublishProperties {
        correlation_data: Some(it.to_vec().into()),
        ..Default::default()
    });
    let message = Publish::new(topic, QoS::AtMostOnce, payload.to_vec(), properties);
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

    /// The files of its folder and of all default ones, oldest first.
    pub fn left_over(&mut self) -> Result<Vec<PathBuf>> {
        let mut paths = match self.folder.as_ref().filter(|it| it.exists()) {
            Some(own) => list(own).with_context(|| format!("the spool {}", own.display()))?,
            None => Vec::new(),
        };
        for other in self.state.iter().flat_map(|it| list(it)).flatten() {
            let name = other.file_name().unwrap_or_default().to_string_lossy();
            if name.starts_with(FOLDER_PREFIX) && self.folder.as_ref() != Some(&other) {
                match list(&other) {
                    Ok(files) => paths.extend(files),
                    Err(_) if !self.unreadable.insert(other.clone()) => {}
                    Err(error) => {
                        tracing::info!("cannot read the spool {}: {error}", other.display())
                    }
                }
            }
        }
        paths.retain(|path| path.extension().is_some_and(|it| it == "spool"));
        paths.sort_by(|a, b| a.file_name().cmp(&b.file_name()));
        self.wanted.retain(|path, _| paths.contains(path));
        Ok(paths)
    }

    /// It takes no lock, for which the file's owner would pass it over if that is just starting too.
    /// Nothing is known of a file that has gone, or that is only being made.
    fn is_own(&self, path: &Path, topics: &TopicOptions) -> io::Result<Option<bool>> {
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            read => read?,
        };
        let (mut rest, is_at_home) = (&bytes[..], path.parent() == self.folder.as_deref());
        let Some(head) = decode(&mut rest) else {
            return Ok((!bytes.is_empty()).then_some(is_at_home));
        };
        let are_covered =
            std::iter::from_fn(|| decode(&mut rest)).all(|it| topics.covers(&it.topic));
        let seems_own = is_at_home && (!self.is_named || are_covered);
        let other = self.owner.other(&head, is_at_home && self.is_named, seems_own, are_covered);
        if let Some(other) = &other {
            tracing::info!(
                "{} waits for {other}; if that is gone, start a bridge with its flags, and name \
                 this folder in --spool",
                path.display()
            );
        }
        Ok(Some(other.is_none()))
    }

    /// A file's messages, unless it is another bridge's. Each must be released.
    pub fn adopt(
        &mut self,
        path: &Path,
        topics: &TopicOptions,
    ) -> Result<Option<(Segment, Vec<Publish>)>> {
        let (name, mut bytes) = (path.display(), Vec::new());
        if !self.wanted.contains_key(path)
            && let Some(is_own) = self.is_own(path, topics).with_context(|| name.to_string())?
        {
            self.wanted.insert(path.into(), is_own);
        }
        if self.wanted.get(path) != Some(&true) {
            return Ok(None);
        }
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
        let messages = Vec::from_iter(std::iter::from_fn(|| decode(&mut rest)).skip(1));
        tracing::info!("resuming {} messages from {name}", messages.len());
        if !rest.is_empty() {
            // A crash leaves such an end, whose messages were not acknowledged. So does damage.
            let copy = path.with_extension("damaged");
            fs::write(&copy, rest).with_context(|| copy.display().to_string())?;
            tracing::info!("its end cannot be read, and is kept in {}", copy.display());
        }
        Ok(Some((self.hold(path.into(), file, messages.len()), messages)))
    }

    fn hold(&mut self, path: PathBuf, file: File, unsettled: usize) -> Segment {
        self.count += 1;
        self.wanted.insert(path.clone(), false);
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
        messages.for_each(|it| encode(&it.topic, &it.payload, source(it), &mut bytes));
        let written = self.write(&folder, &bytes, count);
        if let (Err(error), false) = (&written, self.is_failing) {
            tracing::info!(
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
        encode(Owner::TOPIC, &serde_json::to_vec(&self.owner)?, None, &mut head);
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

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;
    use crate::BridgeOptions;
    use crate::address::Address;

    #[derive(Parser)]
    #[command(args_override_self = true)]
    struct Flags {
        #[command(flatten)]
        options: BridgeOptions,
        #[arg(long, default_value = "u")]
        url: String,
        #[arg(long)]
        token: Option<String>,
    }

    /// In the flags, `NAMED` names a folder.
    fn open(state: &Path, flags: &str) -> (Spool, TopicOptions) {
        let named = format!("--spool={}", state.join("named").display());
        let words = flags.split_whitespace().map(|it| if it == "NAMED" { &named } else { it });
        let Flags { options, url, token } =
            Flags::parse_from(["b", "--broker=mqtt://h", "--topic=t"].into_iter().chain(words));
        let Address::Mqtt(broker) = &options.broker.broker else { unreachable!() };
        let owner = Owner::new(&options, broker, vec![url], token.as_deref());
        let session = format!("{broker} {}", options.broker.client_id);
        (options.spool.open(Some(state.into()), &session, owner), options.topics)
    }

    fn resumed(state: &Path, flags: &str) -> usize {
        let (mut spool, topics) = open(state, flags);
        let paths = spool.left_over().unwrap();
        paths.iter().filter_map(|it| spool.adopt(it, &topics).unwrap()).map(|it| it.1.len()).sum()
    }

    fn check(cases: &[(&str, &str)], count: usize) {
        for (writer, reader) in cases {
            let state = tempfile::tempdir().unwrap();
            let message = Publish::new("t", QoS::AtLeastOnce, "fix", None);
            open(state.path(), writer).0.append([&message].into_iter()).unwrap();
            let counts = [reader, writer].map(|it| resumed(state.path(), it));
            assert_eq!(counts, [count, 1], "{writer:?}, and then {reader:?}");
        }
    }

    #[test]
    fn a_bridge_leaves_the_messages_that_it_could_misread_or_misdirect() {
        let cases = [
            ("NAMED", "NAMED --client-id=b --vehicle-from-topic=2"),
            ("NAMED", "NAMED --client-id=b --time-zone=+02:00"),
            ("NAMED --token=a", "NAMED --client-id=b --token=b"),
            ("NAMED", "NAMED --client-id=b --url=other"),
            ("NAMED", "NAMED --broker=mqtt://other --payload=csv"),
            ("", "--broker=mqtt://other --payload=csv"),
            ("", "--url=other"),
        ];
        check(&cases, 0);
    }

    #[test]
    fn a_bridge_finds_its_messages_though_its_flags_have_changed() {
        let cases = [
            ("", "--broker=mqtt://h:1883/ --token=new"),
            ("", "--broker=mqtt://alias"),
            ("--time-zone=Europe/Warsaw", "--time-zone=Europe/Warsaw --client-id=renamed"),
            ("", "NAMED"),
            ("", "--no-spool"),
            ("NAMED", "NAMED --url=moved --token=new --payload=csv"),
        ];
        check(&cases, 1);
    }

    #[test]
    fn other_flags_read_no_message_of_a_topic_that_they_are_not_for() {
        let state = tempfile::tempdir().unwrap();
        let message = Publish::new("fleet/a/gps", QoS::AtLeastOnce, "fix", None);
        let [old, new] = [
            "--topic=fleet/+/gps --vehicle-from-topic=2",
            "--topic=eu/fleet/+ --vehicle-from-topic=3",
        ];
        open(state.path(), old).0.append([&message].into_iter()).unwrap();
        assert_eq!([new, old].map(|it| resumed(state.path(), it)), [0, 1]);
    }

    #[test]
    fn a_file_of_0_6_0_goes_to_the_bridge_that_has_its_topics() {
        let state = tempfile::tempdir().unwrap();
        fs::create_dir(state.path().join("named")).unwrap();
        let old = include_bytes!("../../tests/fixtures/0.6.0.spool");
        fs::write(state.path().join("named/1-1.spool"), old).unwrap();
        assert_eq!(["NAMED", "NAMED --topic=a/#"].map(|it| resumed(state.path(), it)), [0, 3]);
    }
}
