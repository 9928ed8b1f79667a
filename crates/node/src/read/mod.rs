//! Answers for readers. Each file holds one question: the call that a copy serves, and the code
//! that puts it from any node. Long work runs on the background threads, so it never delays a close.

pub mod export;
pub mod feed;
pub mod find;
pub mod groups;
pub mod pages;
pub mod published;
pub mod sight;
pub mod status;
pub mod tracks;
