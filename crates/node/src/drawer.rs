//! The node's [`Drawer`]: a file for each value. A backup leaves them out.

use std::io;

use async_trait::async_trait;
use bytes::Bytes;
use convoy_replica::Disk;
use convoy_service::Drawer;

use crate::Node;

const FOLDER: &str = "data/drawer";

impl Node {
    /// What this process's names begin with.
    fn drawer_prefix(&self) -> String {
        format!("{:016x}-", self.base.env.fresh_id)
    }
}

#[async_trait]
impl Drawer for Node {
    async fn put(&self, value: Bytes) -> io::Result<String> {
        let name = format!("{}{:020}", self.drawer_prefix(), self.base.token().2);
        let write = move |disk: &dyn Disk| {
            disk.create_folder(FOLDER)?;
            let file = disk.create(&format!("{FOLDER}/{name}"))?;
            file.write_at(0, &value).and_then(|()| file.sync())?;
            disk.sync_folder(FOLDER).map(|()| name)
        };
        self.base.env.disk.run(write).await
    }

    async fn left_over(&self) -> io::Result<Vec<(String, Bytes)>> {
        let own = self.drawer_prefix();
        let read_all = move |disk: &dyn Disk| {
            let read = |name: String| {
                let file = disk.open(&format!("{FOLDER}/{name}"))?;
                Ok((name, file.read_at(0, file.size()? as usize)?.into()))
            };
            disk.list(FOLDER)?.into_iter().filter(|it| !it.starts_with(&own)).map(read).collect()
        };
        self.base.env.disk.run(read_all).await
    }

    async fn remove(&self, name: String) -> io::Result<()> {
        let remove = move |disk: &dyn Disk| {
            disk.remove(&format!("{FOLDER}/{name}")).and_then(|()| disk.sync_folder(FOLDER))
        };
        self.base.env.disk.run(remove).await
    }
}
