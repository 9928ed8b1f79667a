//! Reading a few blocks of a file that has not been merged.
//!
//! Such a file has one checksum and no index, and at a large fleet tens of megabytes. Triage and the ledger
//! of alarms want a little of the latest ones in every slice. So a node reads each whole only once, and
//! remembers where its blocks lie and their checksums. If a block then fails its check, the file is read
//! whole again, which repairs it.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use convoy_core::Vehicle;
use convoy_formats::archive::{has_alarms, split};
use convoy_replica::Disk;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::ReadNode;
use crate::rpc::{Result, unavailable};

/// About 4 MB. That covers the last ten minutes of 8 million vehicles.
const BLOCKS_MAX: usize = 64 << 10;
const FILES_MAX: usize = 1_024;

/// Which of a file's blocks are read.
#[derive(Clone, Copy)]
pub enum Wanted<'a> {
    All,
    /// Those that may have one of these vehicles.
    Of(&'a [Vehicle]),
    WithAlarms,
}

/// The numbers of the blocks that may have some vehicles, in order. No track goes on in the next block.
fn numbers_of<B>(vehicles: &[Vehicle], blocks: &[B], last_of: fn(&B) -> &[u8]) -> BTreeSet<usize> {
    let number_of = |id: &Vehicle| blocks.partition_point(|block| last_of(block) < id.as_bytes());
    vehicles.iter().map(number_of).filter(|number| *number < blocks.len()).collect()
}

/// The wanted blocks of a file that is in hand. A few are copied, which lets the rest of it go.
pub fn blocks_in(file: &Bytes, wanted: Wanted) -> Result<Vec<Bytes>> {
    let blocks = split(file).map_err(unavailable)?;
    let copy = |(_, place): &(_, Range<usize>)| Bytes::copy_from_slice(&file[place.clone()]);
    Ok(match wanted {
        Wanted::All => blocks.into_iter().map(|(_, place)| file.slice(place)).collect(),
        Wanted::Of(vehicles) => {
            let numbers = numbers_of(vehicles, &blocks, |(last, _)| last);
            numbers.into_iter().map(|number| copy(&blocks[number])).collect()
        }
        Wanted::WithAlarms => {
            let is_wanted = |(_, place): &&(_, Range<usize>)| may_have_alarms(&file[place.clone()]);
            blocks.iter().filter(is_wanted).map(copy).collect()
        }
    })
}

/// A damaged block is left for its decoder to refuse.
fn may_have_alarms(block: &[u8]) -> bool {
    has_alarms(block).unwrap_or(true)
}

#[derive(Clone)]
struct Block {
    last_vehicle: Vehicle,
    place: Range<usize>,
    checksum: u64,
    has_alarms: bool,
}

/// A file's table of contents.
struct Contents {
    /// That of the whole file.
    checksum: u64,
    blocks: Vec<Block>,
}

impl Contents {
    fn of(file: &[u8]) -> io::Result<Self> {
        let describe = |(last, place): (&[u8], Range<usize>)| {
            let block = &file[place.clone()];
            let (checksum, has_alarms) = (xxh3_64(block), may_have_alarms(block));
            Block { last_vehicle: Vehicle::from_utf8_lossy(last), place, checksum, has_alarms }
        };
        let blocks = split(file).map_err(io::Error::other)?.into_iter().map(describe).collect();
        Ok(Self { checksum: xxh3_64(file), blocks })
    }

    fn pick(&self, wanted: Wanted) -> Vec<Block> {
        match wanted {
            Wanted::All => self.blocks.clone(),
            Wanted::Of(vehicles) => {
                let numbers = numbers_of(vehicles, &self.blocks, |it| it.last_vehicle.as_bytes());
                numbers.into_iter().map(|number| self.blocks[number].clone()).collect()
            }
            Wanted::WithAlarms => self.blocks.iter().filter(|it| it.has_alarms).cloned().collect(),
        }
    }
}

/// The contents of the files that a node has read last, oldest first.
#[derive(Default)]
pub struct Known(Mutex<VecDeque<Arc<Contents>>>);

impl Known {
    fn get(&self, checksum: u64) -> Option<Arc<Contents>> {
        self.0.lock().iter().rfind(|it| it.checksum == checksum).cloned()
    }

    fn add(&self, contents: Contents) {
        let files = &mut *self.0.lock();
        files.retain(|it| it.checksum != contents.checksum);
        let mut blocks: usize = files.iter().map(|it| it.blocks.len()).sum();
        while blocks > BLOCKS_MAX || files.len() > FILES_MAX {
            blocks -= files.pop_front().map_or(0, |it| it.blocks.len());
        }
        files.push_back(contents.into());
    }
}

/// A file on this node's disk.
pub struct Local {
    pub path: String,
    pub checksum: u64,
}

/// Some blocks of a file. `whole` reads and checks all of it, from wherever it is.
pub async fn blocks(
    node: &ReadNode,
    local: Option<Local>,
    wanted: Wanted<'_>,
    whole: impl Future<Output = Result<Bytes>>,
) -> Result<Vec<Bytes>> {
    if let Wanted::All = wanted {
        return blocks_in(&whole.await?, wanted);
    }
    if let Some(Local { path, checksum }) = local
        && let Some(contents) = node.young_files.get(checksum)
        && let Ok(blocks) = read_blocks(&node.env.disk, path, contents.pick(wanted)).await
    {
        return Ok(blocks);
    }
    let file = whole.await?;
    // This runs where the file has just been checked. On the background threads, an SOS could queue behind an export.
    let studied = file.clone();
    let contents = node.env.disk.run(move |_| Contents::of(&studied)).await;
    node.young_files.add(contents.map_err(unavailable)?);
    blocks_in(&file, wanted)
}

async fn read_blocks(
    disk: &Arc<dyn Disk>,
    path: String,
    blocks: Vec<Block>,
) -> io::Result<Vec<Bytes>> {
    if blocks.is_empty() {
        return Ok(Vec::new());
    }
    let read_all = move |disk: &dyn Disk| {
        let file = disk.open(&path)?;
        let read = |Block { place, checksum, .. }| {
            let block = file.read_at(place.start as u64, place.len())?;
            match xxh3_64(&block) == checksum {
                true => Ok(block.into()),
                false => Err(io::ErrorKind::InvalidData.into()),
            }
        };
        blocks.into_iter().map(read).collect()
    };
    disk.run(read_all).await
}

#[cfg(test)]
mod tests {
    use convoy_core::{Alarms, Fix, Point};
    use convoy_formats::archive::{PackedEncoder, decode_block};
    use convoy_replica::RealDisk;

    use super::*;

    /// Of four blocks, with an SOS in the third.
    fn file() -> Bytes {
        let mut encoder = PackedEncoder::new(0, 0);
        for number in 0..30_000 {
            let alarms = if number == 20_000 { Alarms::SOS } else { Alarms::NONE };
            let fix = Fix { alarms, ..Fix::new(number, Point::from_degrees(50.0, 8.0)) };
            encoder.push(format!("v{number:05}").as_bytes(), &[(fix, number)]);
        }
        encoder.finish().into()
    }

    #[tokio::test]
    async fn blocks_from_the_disk_are_those_of_the_whole_file_or_fail_their_check() {
        let (root, file) = (tempfile::tempdir().unwrap(), file());
        let disk: Arc<dyn Disk> = Arc::new(RealDisk::new(root.path()));
        let contents = Contents::of(&file).unwrap();
        let read = |wanted| read_blocks(&disk, "file".into(), contents.pick(wanted));
        let first_of = |block: &Bytes| decode_block(block).unwrap().get(0).unwrap().1[0].1;
        let edges = ["v08191", "v24576", "v29999", "w"].map(Vehicle::from);
        std::fs::write(root.path().join("file"), &file).unwrap();
        for (wanted, firsts) in
            [(Wanted::Of(&edges), &[0, 24_576][..]), (Wanted::WithAlarms, &[16_384])]
        {
            let blocks = read(wanted).await.unwrap();
            assert_eq!(Vec::from_iter(blocks.iter().map(first_of)), firsts);
            assert_eq!(blocks, blocks_in(&file, wanted).unwrap());
        }

        let mut damaged = file.to_vec();
        damaged[100] ^= 1;
        std::fs::write(root.path().join("file"), damaged).unwrap();
        assert!(read(Wanted::Of(&edges)).await.is_err());
        assert!(read(Wanted::WithAlarms).await.is_ok());
    }
}
