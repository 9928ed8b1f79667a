//! A log's history: what it has saved and no longer needs in order to run. No I/O, and no clocks.
//!
//! History is a list of immutable files, called segments. The list is the [`Catalog`], which the log
//! replicates, and which changes only by an [`Edit`]. A segment begins as one of the log's own small
//! files. Neighbours are then merged in tiers, as in a log-structured merge tree (O'Neil and others,
//! 1996): [`plan()`] picks them, and a [`Rewriter`] makes the new file. That has an [`Index`], through
//! which one vehicle or one small file is read without the rest.
//!
//! A shard has two such series in its catalog: one of timely fixes, and one of late ones. A third
//! lists the late ones that are [`Repeats`].

mod catalog;
mod index;
mod journal;
mod late;
mod late_file;
mod orders;
mod plan;
mod repeats;
mod rewrite;

pub use catalog::{Catalog, Edit, Erasure, Kind, Segment, Span, cover, overlaps};
pub use index::{Damage, Entry, Index};
pub use journal::{
    Expiry, Fate, Fork, Journal, JournalEntry, Leases, Lineage, Record, Revocation, Statement,
    Timeline,
};
pub use late::{BlockId, LATE_AGE_MS_MAX, Sieve, Tombstones};
pub use late_file::encode_late;
pub use orders::{
    AWAITS_STORE, Found, NOT_REPEATED, Note, Notes, Orders, authors, is_most, journal_of,
};
pub use plan::{Limits, Policy, Task, plan};
pub use repeats::Repeats;
pub use rewrite::{Filter, Rewriter};
