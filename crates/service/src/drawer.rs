//! Small values that outlast a node's process, and need no other node.

use std::io;

use async_trait::async_trait;
use bytes::Bytes;

#[async_trait]
pub trait Drawer: Send + Sync {
    /// Keeps a value durably, and gives its name.
    async fn put(&self, value: Bytes) -> io::Result<String>;

    /// What the node's earlier processes have left, by name. A value whose `put` never returned may be cut short.
    async fn left_over(&self) -> io::Result<Vec<(String, Bytes)>>;

    async fn remove(&self, name: String) -> io::Result<()>;
}
