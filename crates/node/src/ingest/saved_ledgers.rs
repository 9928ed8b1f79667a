//! Keeps the tokens' [ledgers](super::reservation) on disk while shards are short of room.
//!
//! After a restart of all its copies, a shard still holds a flood's fixes. Without its ledger it would take a
//! steady token for another flood. Nothing else rests on the file, so a failure to read or write it is passed over.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use convoy_replica::Disk;
use xxhash_rust::xxh3::xxh3_64;

use super::IngestNode;
use super::reservation::Ledger;
use crate::codec::{decode_stored, encode};

const PATH: &str = "data/token-ledgers";
const DRAFT: &str = "data/draft-token-ledgers";
const VERSION: u8 = 1;
const SAVE_EVERY: Duration = Duration::from_secs(2);

/// By shard.
type Ledgers = BTreeMap<usize, Ledger>;

pub async fn run(node: Arc<IngestNode>) {
    let saved = node.env.disk.run(load).await.unwrap_or_default();
    node.rooms.ledgers.lock().extend(saved);
    loop {
        node.next_tick(SAVE_EVERY).await;
        if !node.shards.copies().iter().any(|copy| node.fill(copy).is_half_full()) {
            continue;
        }
        let largest = |(shard, ledger): (&usize, &Ledger)| (*shard, ledger.largest());
        let ledgers = Ledgers::from_iter(node.rooms.ledgers.lock().iter().map(largest));
        if let Err(error) = node.env.disk.run(move |disk| save(disk, &ledgers)).await {
            tracing::debug!(%error, "the tokens' ledgers were not saved");
        }
    }
}

fn save(disk: &dyn Disk, ledgers: &Ledgers) -> io::Result<()> {
    let content = encode(&(VERSION, ledgers));
    let file = disk.create(DRAFT)?;
    file.write_at(0, &[&xxh3_64(&content).to_le_bytes()[..], &content].concat())?;
    file.sync()?;
    disk.rename(DRAFT, PATH)?;
    disk.sync_folder("data")
}

fn load(disk: &dyn Disk) -> io::Result<Ledgers> {
    let file = disk.open(PATH)?;
    match file.read_at(0, file.size()? as usize)?.split_first_chunk() {
        Some((sum, content)) if u64::from_le_bytes(*sum) == xxh3_64(content) => {
            decode_stored(VERSION, content)
        }
        _ => Err(io::ErrorKind::InvalidData.into()),
    }
}
