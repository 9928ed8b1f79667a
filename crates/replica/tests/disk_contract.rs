//! What the store relies on, checked on the real disk and on the simulated one.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use convoy_replica::sim::{SimDisk, SimNet};
use convoy_replica::{
    Applied, CALL_TAG, Checkpoint, Disk, Files, Host, Machine, RealDisk, Store, Timing,
};
use parking_lot::Mutex;

fn on_both(check: impl Fn(Arc<dyn Disk>)) {
    let folder = tempfile::tempdir().unwrap();
    check(Arc::new(RealDisk::new(folder.path().join("node"))));
    check(SimDisk::new(0).mount());
}

fn kind<T>(result: io::Result<T>) -> Option<ErrorKind> {
    result.err().map(|error| error.kind())
}

#[test]
fn the_lock_is_exclusive_until_dropped() {
    on_both(|disk| {
        let guard = disk.lock().unwrap();
        assert_eq!(kind(disk.lock()), Some(ErrorKind::ResourceBusy));
        drop(guard);
        disk.lock().unwrap();
    });
}

#[test]
fn files_hold_what_was_written() {
    on_both(|disk| {
        let _guard = disk.lock().unwrap();
        let file = disk.create("f").unwrap();
        file.write_at(2, b"cde").unwrap();
        file.write_at(4, b"XY").unwrap();
        file.sync().unwrap();
        assert_eq!(disk.open("f").unwrap().read_at(0, 6).unwrap(), b"\0\0cdXY");
        assert_eq!(kind(file.read_at(4, 3)), Some(ErrorKind::UnexpectedEof));

        assert_eq!(disk.create("f").unwrap().size().unwrap(), 0);
        disk.remove("f").unwrap();
        disk.remove("f").unwrap();
        assert_eq!(kind(disk.open("f")), Some(ErrorKind::NotFound));
        assert_eq!(file.read_at(2, 2).unwrap(), b"cd");
    });
}

#[test]
fn more_pieces_than_one_system_call_takes_are_written_in_order() {
    on_both(|disk| {
        let _guard = disk.lock().unwrap();
        let pieces = Vec::from_iter((0..3_000).map(|number| vec![number as u8; number % 7]));
        let (file, whole) = (disk.create("f").unwrap(), pieces.concat());
        file.write_pieces_at(9, &Vec::from_iter(pieces.iter().map(Vec::as_slice))).unwrap();
        assert_eq!(file.size().unwrap(), 9 + whole.len() as u64);
        assert_eq!(file.read_at(9, whole.len()).unwrap(), whole);
    });
}

#[test]
fn a_filled_file_has_its_bytes_and_no_more_and_takes_small_writes_afterwards() {
    on_both(|disk| {
        let _guard = disk.lock().unwrap();
        for length in [0, 5, (1 << 20) - 1, 1 << 20, (3 << 20) + 4_097] {
            let bytes = Vec::from_iter((0..=length).map(|at: usize| (at % 251) as u8));
            let file = disk.create("f").unwrap();
            file.fill(&bytes[1..]).and_then(|()| file.sync()).unwrap();
            let read = disk.open("f").unwrap();
            assert_eq!(read.size().unwrap(), length as u64);
            assert!(read.read_at(0, length).unwrap() == bytes[1..], "{length} bytes");
            file.write_at(3, b"x").unwrap();
            assert_eq!(read.read_at(3, 1).unwrap(), b"x");
        }
    });
}

#[test]
fn folders_are_listed_moved_and_removed() {
    on_both(|disk| {
        let _guard = disk.lock().unwrap();
        assert_eq!(kind(disk.create("a/f")), Some(ErrorKind::NotFound));
        for folder in ["a", "a", "a/sub", "ab"] {
            disk.create_folder(folder).unwrap();
        }
        disk.create("a/sub/new").unwrap().write_at(0, b"1").unwrap();
        disk.create("a/old").unwrap();
        disk.rename("a/sub/new", "a/old").unwrap();
        disk.sync_folder("a").unwrap();
        disk.rename("a", "b").unwrap();
        assert!(disk.list("a").unwrap().is_empty());
        assert_eq!(disk.list("b").unwrap(), ["old", "sub"]);
        assert_eq!(disk.open("b/old").unwrap().size().unwrap(), 1);
        assert_eq!(kind(disk.rename("b/none", "b/old")), Some(ErrorKind::NotFound));
        disk.remove("b").unwrap();
        assert_eq!(Vec::from_iter(disk.list("").unwrap().iter().filter(|n| *n != "lock")), ["ab"]);
    });
}

/// Joins its commands, and archives the text so far at each full stop.
#[derive(Default)]
struct Text(Mutex<Vec<u8>>);

#[async_trait]
impl Machine for Text {
    async fn apply(&self, command: Bytes) -> Applied {
        self.0.lock().extend_from_slice(&command);
        let state = self.0.lock().clone();
        let reply = state.clone().into();
        let add_files = vec![(state.len().to_string(), state.clone())];
        let checkpoint = async { Checkpoint { state, add_files, ..Checkpoint::default() } };
        Applied { reply, checkpoint: (command == ".").then(|| Box::pin(checkpoint) as _) }
    }

    async fn restore(&self, state: Bytes, _: Files) -> io::Result<()> {
        *self.0.lock() = state.to_vec();
        Ok(())
    }
}

#[test]
fn a_group_resumes_from_its_checkpoint_and_log() {
    on_both(|disk| {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let mut text = String::new();
            for fresh_id in 1..4 {
                let store = Store::open(disk.clone(), fresh_id).unwrap();
                let host =
                    Host::new(store, "a:1".into(), SimNet::new(0).attach("a:1"), Timing::default());
                let founders = Some([(1, "a:1".into())].into());
                let replica = host.start(7, Arc::new(Text::default()), founders).await.unwrap();
                while let (changed, false) = (replica.changed(), replica.state().leading) {
                    changed.await;
                }
                for command in ["one", ".", "two", ".", "three"] {
                    text += command;
                    assert_eq!(replica.propose(command.into()).await.unwrap(), text);
                }
                assert_eq!(replica.files().read("8").await.unwrap(), "one.two.");
                for head in [&[][..], &[CALL_TAG], &[CALL_TAG, 1, 0xFF], &[CALL_TAG, 200, 1, 7]] {
                    let refusal = host.handle(Bytes::copy_from_slice(head), Bytes::new()).await;
                    assert_eq!(refusal[..], [1, 0], "a malformed call is refused as unreadable");
                }
                host.shutdown().await;
            }
        });
    });
}
