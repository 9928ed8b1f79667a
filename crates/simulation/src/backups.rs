//! Backups and restores, as an operator makes them.

use convoy_replica::sim::{DiskImage, SimDisk};
use convoy_service::{Order, Service};

use crate::cluster::{Cluster, Server};

/// Each server's disk as it is once its part of a new backup has been put in place.
pub async fn back_up(cluster: &Cluster, name: &str) -> Vec<DiskImage> {
    back_up_first(cluster, cluster.servers.len(), name).await
}

/// Likewise, if only so many servers are in the cluster.
pub async fn back_up_first(cluster: &Cluster, servers: usize, name: &str) -> Vec<DiskImage> {
    cluster.heal().await;
    cluster.node(0).unwrap().order(Order::Backup { name: name.into() }).await.unwrap();
    images_of(cluster, servers, name)
}

/// Of a backup that has been taken.
pub fn images_of(cluster: &Cluster, servers: usize, name: &str) -> Vec<DiskImage> {
    let restore = |server: &Server| {
        let spare = SimDisk::new(0);
        spare.roll_back(&server.disk.image());
        spare.mount().remove("data").unwrap();
        spare.mount().rename(&format!("backups/{name}/data"), "data").unwrap();
        spare.image()
    };
    cluster.servers[..servers].iter().map(restore).collect()
}

pub async fn restart_from<'a>(cluster: &Cluster, images: impl IntoIterator<Item = &'a DiskImage>) {
    (0..cluster.servers.len()).for_each(|server| cluster.crash(server));
    for (server, image) in images.into_iter().enumerate() {
        cluster.servers[server].disk.roll_back(image);
        cluster.start(server).await;
    }
}
