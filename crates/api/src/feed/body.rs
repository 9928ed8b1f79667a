//! A response's body: runs of rendered bytes, as they are or compressed.
//!
//! A compressed body is a series of zstd frames. So a block's frame is made once for all readers,
//! and is on its way while the next ones are being made.

use std::sync::Arc;

use bytes::Bytes;
use futures::{FutureExt, Stream, TryStreamExt};
use tokio::sync::OnceCell;

use crate::ApiError;
use crate::limits::Lane;
use crate::pieces::{self, Pieces};

/// Shorter runs are compressed on the spot.
const SHORT_BYTES: usize = 32 << 10;
const ZSTD_LEVEL: i32 = 1;
/// How many frames are made at once.
pub const COMPRESSORS: usize = 2;

pub type SharedFrame = Arc<OnceCell<Bytes>>;

pub struct Run {
    pub bytes: Bytes,
    /// Where its compressed form is kept, if other readers may send the same run.
    pub frame: Option<SharedFrame>,
}

impl Run {
    pub fn of(bytes: impl Into<Bytes>) -> Self {
        Self { bytes: bytes.into(), frame: None }
    }
}

pub fn plain(runs: impl Pieces<Piece = Run>) -> impl Stream<Item = Result<Bytes, ApiError>> {
    pieces::stream(runs).map_ok(|run| run.bytes)
}

pub fn compressed(
    runs: impl Pieces<Piece = Run>,
    lane: Arc<Lane>,
) -> impl Stream<Item = Result<Bytes, ApiError>> {
    pieces::stream(runs)
        .map_ok(move |run| frame(run, lane.clone()).map(Ok))
        .try_buffered(2 * COMPRESSORS)
}

async fn frame(Run { bytes, frame }: Run, lane: Arc<Lane>) -> Bytes {
    let is_short = bytes.len() < SHORT_BYTES;
    let compress = move || {
        let mut frame = zstd::bulk::compress(&bytes, ZSTD_LEVEL).expect("any bytes compress");
        frame.shrink_to_fit();
        Bytes::from(frame)
    };
    if is_short {
        return compress();
    }
    let frame = frame.unwrap_or_default();
    // A task of its own, so that a reader who stops reading holds up no other.
    let make = async move { frame.get_or_init(|| lane.run(compress)).await.clone() };
    tokio::spawn(make).await.expect("compression does not panic")
}
