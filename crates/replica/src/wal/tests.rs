use std::io::ErrorKind;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::sealed::is_damage;
use crate::sim::{self, SimDisk};

fn id(index: u64) -> LogId {
    LogId { term: 1, index }
}

fn command(index: u64) -> Bytes {
    index.to_le_bytes().repeat(1 + index as usize * 37 % 200).into()
}

fn create(disk: &SimDisk) -> Arc<Wal> {
    Wal::create(disk.mount(), 1, Failure::default()).unwrap()
}

fn reopen(disk: &SimDisk) -> io::Result<Arc<Wal>> {
    disk.power_loss();
    Wal::open(disk.mount(), 1, Failure::default())
}

async fn append(wal: &Arc<Wal>, group: GroupId, count: u64) -> io::Result<()> {
    let entry = |index| Entry { id: id(index), payload: Payload::Command(command(index)) };
    let next = wal.head(group).last + 1;
    wal.append(group, (next..next + count).map(entry));
    wal.synced().await
}

async fn assert_readable(wal: &Wal, group: GroupId) {
    let (head, entries) =
        (wal.head(group), wal.read(group, 0..u64::MAX, usize::MAX).await.unwrap());
    let found = entries.into_iter().map(|mut entry| entry.swap_command(Bytes::new()));
    assert!(found.eq((head.purged.index + 1..=head.last).map(command)));
}

#[test]
fn a_power_cut_at_any_step_loses_nothing_synced_and_is_not_damage() {
    for seed in 0..100 {
        sim::run(seed, async {
            let (disk, mut random) = (SimDisk::new(seed), StdRng::seed_from_u64(seed));
            let mut wal = create(&disk);
            append(&wal, 0, 3).await.unwrap();
            for _ in 0..20 {
                disk.fail_after(random.random_range(0..60));
                let mut synced = wal.head(1).last;
                while append(&wal, 1, random.random_range(1..20)).await.is_ok() {
                    synced = wal.head(1).last;
                    wal.edit(1, |head| head.purged = id(synced.saturating_sub(29)));
                }
                wal = reopen(&disk).unwrap();
                assert!(wal.head(1).last >= synced && wal.head(0).last == 3);
                assert_readable(&wal, 0).await;
                assert_readable(&wal, 1).await;
            }
        });
    }
}

#[test]
fn a_restart_after_a_failed_sync_keeps_what_it_read_through_a_power_cut() {
    for changes in 0..40 {
        sim::run(changes.into(), async {
            let disk = SimDisk::new(changes.into());
            let wal = create(&disk);
            disk.fail_after(changes);
            while append(&wal, 0, 7).await.is_ok() {}
            disk.kill_process();
            let wal = Wal::open(disk.mount(), 1, Failure::default()).unwrap();
            append(&wal, 0, 1).await.unwrap();
            let synced = wal.head(0).last;
            let wal = reopen(&disk).unwrap();
            assert_eq!(wal.head(0).last, synced);
            assert_readable(&wal, 0).await;
        });
    }
}

#[test]
fn a_flipped_bit_in_any_synced_byte_is_damage() {
    sim::run(0, async {
        let disk = SimDisk::new(0);
        let wal = create(&disk);
        append(&wal, 0, 2).await.unwrap();
        let wal = reopen(&disk).unwrap();
        append(&wal, 0, 1).await.unwrap();
        append(&wal, 1, 2).await.unwrap();
        let image = disk.image();
        for (segment, length) in wal.writer.lock().segments.iter() {
            for offset in 0..*length as usize {
                disk.roll_back(&image);
                disk.flip_bit(&Segment::path(segment.number), offset);
                assert_eq!(
                    reopen(&disk).err().map(|error| error.kind()),
                    Some(ErrorKind::InvalidData)
                );
            }
        }
    });
}

#[test]
fn a_missing_segment_is_damage() {
    sim::run(0, async {
        let disk = SimDisk::new(0);
        let wal = create(&disk);
        for _ in 0..4 {
            append(&wal, 0, 50).await.unwrap();
        }
        let image = disk.image();
        for number in 0..3 {
            disk.roll_back(&image);
            disk.mount().remove(&Segment::path(number)).unwrap();
            disk.mount().sync_folder(FOLDER).unwrap();
            assert!(reopen(&disk).is_err_and(|error| is_damage(&error)));
        }
    });
}

#[test]
fn a_quiet_group_pins_neither_disk_nor_memory() {
    sim::run(0, async {
        let disk = SimDisk::new(0);
        let wal = create(&disk);
        for round in 0..2_000 {
            append(&wal, 1, 5).await.unwrap();
            wal.edit(1, |head| head.purged = id(head.last.saturating_sub(19)));
            if round % 100 == 0 {
                append(&wal, 0, 1).await.unwrap();
            }
            assert!(disk.files().len() <= 12, "of about 250 segments written");
        }
        let in_memory =
            |log: &GroupLog| log.slots.iter().filter(|slot| slot.command.is_some()).count();
        assert!(wal.state.lock().groups.values().map(in_memory).sum::<usize>() < 25);
        assert_readable(&wal, 0).await;
        assert_readable(&reopen(&disk).unwrap(), 0).await;
    });
}

#[test]
fn dead_segments_are_written_over_but_not_while_a_backup_holds_them() {
    sim::run(0, async {
        let disk = SimDisk::new(0);
        let wal = create(&disk);
        let churn = async || {
            for _ in 0..100 {
                append(&wal, 0, 5).await.unwrap();
                wal.edit(0, |head| head.purged = id(head.last.saturating_sub(19)));
            }
        };
        churn().await;
        assert!(wal.writer.lock().segments.iter().any(|(segment, _)| segment.reused_bytes > 0));
        let held = wal.written();
        let read = |it: &Written| it.file.read_at(0, it.length as usize).unwrap();
        let before = Vec::from_iter(held.iter().map(read));
        churn().await;
        assert!(held.iter().map(read).eq(before));
        assert_readable(&reopen(&disk).unwrap(), 0).await;
    });
}

#[test]
fn restarts_do_not_pile_up_segments() {
    sim::run(0, async {
        let disk = SimDisk::new(0);
        append(&create(&disk), 0, 3).await.unwrap();
        for _ in 0..200 {
            assert_readable(&reopen(&disk).unwrap(), 0).await;
            assert!(disk.files().len() < 50);
        }
    });
}

#[test]
fn truncated_entries_stay_gone() {
    sim::run(0, async {
        let disk = SimDisk::new(0);
        let wal = create(&disk);
        append(&wal, 0, 10).await.unwrap();
        wal.edit(0, |head| head.last = 4);
        append(&wal, 0, 2).await.unwrap();
        let wal = reopen(&disk).unwrap();
        assert_eq!(wal.summary(0).last, id(6));
        assert_readable(&wal, 0).await;
    });
}

#[test]
fn an_only_copy_that_has_lost_any_of_its_end_is_damaged() {
    for seed in 0..20 {
        sim::run(seed, async {
            let disk = SimDisk::new(seed);
            append(&create(&disk), 0, 2).await.unwrap();
            let wal = reopen(&disk).unwrap();
            wal.set_only_copy(0, true);
            append(&wal, 0, 1).await.unwrap();
            append(&wal, 0, 1).await.unwrap();
            let Written { path, length, .. } = wal.written().pop().unwrap();
            disk.power_loss();
            let kept = (length * seed / 19).min(length - 1) as usize;
            let bytes = disk.mount().open(&path).unwrap().read_at(0, kept).unwrap();
            crate::sealed::write_whole(&*disk.mount(), "draft", &path, &bytes).unwrap();
            assert!(is_damage(&Wal::open(disk.mount(), 1, Failure::default()).err().unwrap()));
        });
    }
}

#[test]
fn dead_entries_leave_the_disk_within_an_hour_however_little_is_written() {
    for (seed, is_pinned) in [(0, true), (1, false)] {
        sim::run(seed, async {
            let disk = SimDisk::new(seed);
            let wal = create(&disk);
            append(&wal, 0, is_pinned.into()).await.unwrap();
            for _ in 0..7 {
                append(&wal, 1, 10).await.unwrap();
            }
            wal.edit(1, |head| head.purged = id(70));
            for _ in 0..11 {
                tokio::time::sleep(std::time::Duration::from_secs(300)).await;
                append(&wal, 2, 1).await.unwrap();
            }
            tokio::time::sleep(std::time::Duration::from_secs(300)).await;
            wal.synced().await.unwrap();
            for (path, length) in disk.files() {
                let bytes = disk.mount().open(&path).unwrap().read_at(0, length).unwrap();
                let has = |dead: Bytes| bytes.windows(dead.len()).any(|it| it == dead);
                assert!(![20, 45, 70].map(command).into_iter().any(has), "{path}");
            }
            let wal = reopen(&disk).unwrap();
            assert_eq!([0, 2].map(|group| wal.head(group).last), [is_pinned.into(), 11]);
            assert_readable(&wal, 0).await;
            assert_readable(&wal, 2).await;
        });
    }
}

#[test]
fn a_power_cut_in_a_sweep_loses_nothing_synced() {
    for changes in 0..60 {
        sim::run(changes.into(), async {
            let disk = SimDisk::new(changes.into());
            let (wal, mut synced) = (create(&disk), 0);
            append(&wal, 0, 3).await.unwrap();
            disk.fail_after(changes);
            while append(&wal, 1, 30).await.is_ok() {
                synced = wal.head(1).last;
                wal.edit(1, |head| head.purged = id(synced - 5));
                tokio::time::sleep(std::time::Duration::from_secs(400)).await;
            }
            let wal = reopen(&disk).unwrap();
            assert!(wal.head(1).last >= synced && wal.head(0).last == 3);
            assert_readable(&wal, 0).await;
            assert_readable(&wal, 1).await;
        });
    }
}
