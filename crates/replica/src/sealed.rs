//! Small files that are replaced whole: a checksum, a format version, then the value.
//!
//! The version covers everything in the data folder. It lies under the checksum, so a folder from
//! another release is refused and never mistaken for a damaged one.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Disk, format4};

const FORMAT_VERSION: u8 = 5;

pub(crate) fn damage(what: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what.into())
}

/// Whether the data is wrong or gone, as opposed to out of reach.
pub fn is_damage(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    matches!(error.kind(), InvalidData | NotFound | UnexpectedEof)
}

pub(crate) fn read_whole(disk: &dyn Disk, path: &str) -> io::Result<Vec<u8>> {
    let file = disk.open(path)?;
    file.read_at(0, file.size()? as usize)
}

/// Gives `bytes` the name `path` only once they are all on disk. The name is not yet durable.
pub(crate) fn write_whole(
    disk: &dyn Disk,
    draft: &str,
    path: &str,
    bytes: &[u8],
) -> io::Result<()> {
    let file = disk.create(draft)?;
    file.fill(bytes)?;
    file.sync()?;
    disk.rename(draft, path)
}

pub(crate) fn save(
    disk: &dyn Disk,
    folder: &str,
    name: &str,
    value: &impl Serialize,
) -> io::Result<()> {
    let content = postcard::to_extend(value, vec![FORMAT_VERSION]).map_err(io::Error::other)?;
    let bytes = [&xxh3_64(&content).to_le_bytes()[..], &content].concat();
    write_whole(disk, &format!("{folder}/draft-{name}"), &format!("{folder}/{name}"), &bytes)?;
    disk.sync_folder(folder)
}

/// `convert` reads a value of data folder 4.
pub(crate) fn load<T: DeserializeOwned>(
    disk: &dyn Disk,
    folder: &str,
    name: &str,
    convert: impl FnOnce(&[u8]) -> postcard::Result<T>,
) -> io::Result<T> {
    let path = format!("{folder}/{name}");
    let bytes = read_whole(disk, &path)?;
    let content = match bytes.split_first_chunk() {
        Some((sum, content)) if u64::from_le_bytes(*sum) == xxh3_64(content) => content,
        _ => return Err(damage(format!("{path} fails its checksum"))),
    };
    // A process that was killed may have left the name unsynced.
    disk.sync_folder(folder)?;
    match content.split_first() {
        Some((&FORMAT_VERSION, value)) => postcard::from_bytes(value).map_err(io::Error::other),
        Some((&format4::VERSION, value)) => convert(value).map_err(io::Error::other),
        _ => Err(io::Error::new(
            io::ErrorKind::Unsupported,
            format!("{path} was written by a release with another disk format"),
        )),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sim::SimDisk;

    #[test]
    fn what_a_restart_has_read_survives_a_power_cut() {
        for seed in 0..50 {
            let disk = SimDisk::new(seed);
            disk.mount().create_folder("data").unwrap();
            save(&*disk.mount(), "data", "note", &1_u8).unwrap();
            disk.fail_after(seed as u32 % 5);
            save(&*disk.mount(), "data", "note", &2_u8).unwrap_err();
            disk.kill_process();
            let read: u8 = load(&*disk.mount(), "data", "note", |_| unreachable!()).unwrap();
            disk.power_loss();
            assert_eq!(
                load::<u8>(&*disk.mount(), "data", "note", |_| unreachable!()).unwrap(),
                read
            );
        }
    }

    #[test]
    fn a_newer_format_is_refused_but_is_not_damage() {
        let disk = SimDisk::new(0).mount();
        disk.create_folder("data").unwrap();
        let content = [FORMAT_VERSION + 1, 7];
        let bytes = [&xxh3_64(&content).to_le_bytes()[..], &content].concat();
        write_whole(&*disk, "data/draft", "data/identity", &bytes).unwrap();
        let error = crate::Store::open(disk.clone(), 1).err().unwrap();
        assert_eq!(error.kind(), io::ErrorKind::Unsupported);
        assert_eq!(disk.list("").unwrap(), ["data"]);
    }
}
