//! One log's files of history on this node's disk.
//!
//! A file gets its name only once it is whole, checked and synced, and the name holds its checksum.
//! So a name that is there can be believed until a read says otherwise, and a start reads no file.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use convoy_history::Segment;
use convoy_replica::{Disk, DiskFile, GroupId, is_damage};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::HistoryNode;
use super::room::Claim;

/// It is inside `data`, so that it is set aside with a damaged log, and no new cluster deletes it.
pub const ROOT: &str = "data/history";
/// Files are copied in pieces of this size. Each is synced by itself, so that the log's own fsyncs
/// never queue behind much.
pub const PIECE_BYTES: u64 = 2 << 20;

#[derive(Clone)]
pub struct Folder {
    disk: Arc<dyn Disk>,
    group: GroupId,
    naming: Arc<tokio::sync::Mutex<()>>,
}

/// A folder has one draft for each purpose.
pub fn draft_name(purpose: &str) -> String {
    format!("draft-{purpose}")
}

pub fn pieces(length: u64) -> impl Iterator<Item = Range<u64>> {
    (0..length).step_by(PIECE_BYTES as usize).map(move |at| at..length.min(at + PIECE_BYTES))
}

pub async fn groups(node: &HistoryNode) -> io::Result<Vec<GroupId>> {
    let names = node.env.disk.run(|disk| disk.list(ROOT)).await?;
    Ok(names.iter().flat_map(|name| name.parse()).collect())
}

/// The folders that a backup takes in.
pub async fn paths(node: &HistoryNode) -> io::Result<Vec<String>> {
    let folders = groups(node).await?.into_iter().map(|group| Folder::new(node, group).path(""));
    Ok([ROOT.to_owned()].into_iter().chain(folders).collect())
}

impl Folder {
    pub fn new(node: &HistoryNode, group: GroupId) -> Self {
        let naming = node.naming.lock().entry(group).or_default().clone();
        Self { disk: node.env.disk.clone(), group, naming }
    }

    /// Runs work that makes or renames a draft. Such work outlasts a caller that is cancelled, and keeps
    /// its turn, or it would give its name to the next caller's draft.
    async fn in_turn<T: Send + 'static>(
        &self,
        work: impl FnOnce(&dyn Disk) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let turn = self.naming.clone().lock_owned().await;
        self.disk
            .run(move |disk| {
                let _turn = turn;
                work(disk)
            })
            .await
    }

    /// The folder's own, for an empty name.
    pub fn path(&self, name: &str) -> String {
        format!("{ROOT}/{}/{name}", self.group).trim_end_matches('/').to_owned()
    }

    /// Makes sure that it exists, and that the names which a killed process left in it are durable.
    pub async fn open(&self) -> io::Result<()> {
        let path = self.path("");
        self.disk
            .run(move |disk| [ROOT, &path].iter().try_for_each(|it| disk.create_folder(it)))
            .await?;
        self.sync().await
    }

    pub async fn discard(&self) -> io::Result<()> {
        self.remove("").await
    }

    pub async fn list(&self) -> io::Result<BTreeSet<String>> {
        let path = self.path("");
        self.disk.run(move |disk| Ok(disk.list(&path)?.into_iter().collect())).await
    }

    pub async fn remove(&self, name: &str) -> io::Result<()> {
        let path = self.path(name);
        self.disk.run(move |disk| disk.remove(&path)).await
    }

    /// Durably makes an empty file.
    pub async fn touch(&self, name: &str) -> io::Result<()> {
        let path = self.path(name);
        self.disk.run(move |disk| disk.create(&path)).await?;
        self.sync().await
    }

    pub async fn sync(&self) -> io::Result<()> {
        let path = self.path("");
        self.disk.run(move |disk| disk.sync_folder(&path)).await
    }

    pub async fn read(&self, name: &str, bytes: Range<u64>) -> io::Result<Bytes> {
        self.read_path(self.path(name), bytes).await
    }

    /// The file that the log wrote under a name, if it is here and has the checksum in its own name.
    pub async fn read_of_log(&self, name: &str) -> io::Result<Option<Bytes>> {
        let (folder, prefix) = (self.path(""), format!("{name}."));
        self.disk
            .run(move |disk| {
                for found in disk.list(&folder)?.iter().filter(|it| it.starts_with(&prefix)) {
                    let file = disk.open(&format!("{folder}/{found}"))?;
                    let bytes = file.read_at(0, file.size()? as usize)?;
                    if found.starts_with(&format!("{prefix}{:016x}.", xxh3_64(&bytes))) {
                        return Ok(Some(bytes.into()));
                    }
                }
                Ok(None)
            })
            .await
    }

    async fn read_path(&self, path: String, bytes: Range<u64>) -> io::Result<Bytes> {
        let length = (bytes.end - bytes.start) as usize;
        self.disk.run(move |disk| Ok(disk.open(&path)?.read_at(bytes.start, length)?.into())).await
    }

    /// Whether the file at a path has the segment's bytes. An error leaves that open. It awaits `rest`
    /// after each piece.
    pub async fn holds<F: Future>(
        &self,
        path: &str,
        segment: &Segment,
        rest: impl Fn(usize) -> F,
    ) -> io::Result<bool> {
        let mut checksum = Xxh3::new();
        for bytes in pieces(segment.length) {
            let piece = match self.read_path(path.into(), bytes).await {
                Err(error) if is_damage(&error) => return Ok(false),
                read => read?,
            };
            checksum.update(&piece);
            rest(piece.len()).await;
        }
        Ok(checksum.digest() == segment.checksum)
    }

    /// The paths of files that may have the segment's bytes: here, where an operator may have put one
    /// from a backup, and in the data that has been `set_aside`.
    pub async fn candidates(
        &self,
        segment: &Segment,
        set_aside: &[String],
    ) -> io::Result<Vec<String>> {
        let (own, stem) = (self.path(""), segment.stem());
        let others = set_aside.iter().map(|root| own.replacen("data", root, 1));
        let folders: Vec<_> = [own.clone()].into_iter().chain(others).collect();
        self.disk
            .run(move |disk| {
                let mut paths = Vec::new();
                for folder in folders {
                    let alike = disk.list(&folder)?.into_iter().filter(|it| it.starts_with(&stem));
                    paths.extend(alike.map(|name| format!("{folder}/{name}")));
                }
                Ok(paths)
            })
            .await
    }

    /// Gives a file that was written whole the segment's name as well. That is durable after [`Self::sync`].
    pub async fn link(&self, from: String, segment: &Segment) -> io::Result<()> {
        let (draft, path) = (self.path(&draft_name("link")), self.path(&segment.file_name()));
        self.in_turn(move |disk| {
            disk.remove(&draft)?;
            disk.link(&from, &draft)?;
            disk.rename(&draft, &path)?;
            // A rename between two names of one file does nothing.
            disk.remove(&draft)
        })
        .await
    }

    pub(super) async fn draft(&self, purpose: &str, room: Claim) -> io::Result<Draft> {
        let path = self.path(&draft_name(purpose));
        let created = path.clone();
        let file = self.in_turn(move |disk| disk.create(&created)).await?;
        Ok(Draft { folder: self.clone(), path, file, room, length: 0, checksum: Xxh3::new() })
    }
}

pub struct Draft {
    folder: Folder,
    path: String,
    file: Arc<dyn DiskFile>,
    room: Claim,
    length: u64,
    checksum: Xxh3,
}

impl Draft {
    pub async fn append(&mut self, bytes: Bytes) -> io::Result<()> {
        self.room.spend(bytes.len() as u64)?;
        let (file, offset) = (self.file.clone(), self.length);
        self.length += bytes.len() as u64;
        self.checksum.update(&bytes);
        self.folder
            .disk
            .run(move |_| file.write_at(offset, &bytes).and_then(|()| file.sync()))
            .await
    }

    /// Names the file, if it is the segment. That is durable after [`Folder::sync`].
    pub async fn finish(self, segment: &Segment) -> io::Result<bool> {
        let is_it = (self.length, self.checksum.digest()) == (segment.length, segment.checksum);
        let (draft, path) = (self.path, self.folder.path(&segment.file_name()));
        let end = move |disk: &dyn Disk| {
            if is_it { disk.rename(&draft, &path) } else { disk.remove(&draft) }
        };
        self.folder.in_turn(end).await.map(|()| is_it)
    }
}

#[cfg(test)]
mod tests {
    use convoy_history::Kind;
    use convoy_replica::RealDisk;
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn work_that_outlasts_its_caller_does_not_name_the_next_callers_draft() {
        let root = tempfile::tempdir().unwrap();
        let folder =
            Folder { disk: Arc::new(RealDisk::new(root.path())), group: 1, naming: Arc::default() };
        folder.open().await.unwrap();
        let names = ["first", "second"];
        names.iter().for_each(|name| std::fs::write(root.path().join(name), name).unwrap());
        for round in 0..2_000 {
            let segment = |name: &str| Segment {
                kind: Kind::Fixes,
                name: name.into(),
                length: 0,
                checksum: 0,
                born: round,
                span_ms: (0, 0),
                level: 0,
                index: None,
                remote: None,
            };
            drop(folder.link(names[0].into(), &segment(names[0])).now_or_never());
            folder.link(names[1].into(), &segment(names[1])).await.unwrap();
        }
        for file in folder.list().await.unwrap() {
            let content = std::fs::read_to_string(root.path().join(folder.path(&file))).unwrap();
            assert!(file.starts_with(&content), "{file} holds {content}");
        }
    }
}
