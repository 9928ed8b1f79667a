//! Who gives up connections while a new one waits, and all are busy.
//!
//! No address has a limit of its own, since a load balancer is one address. But those that hold most
//! have their connections closed after an answer, and then queue for a place like any other.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;

#[derive(Clone, Default)]
pub struct Crowd(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    connections: HashMap<IpAddr, usize>,
    /// While a connection waits: an address with so many gives way.
    too_many: Option<usize>,
}

/// One connection, which counts until this is dropped.
pub struct Member(Crowd, IpAddr);

impl Crowd {
    pub fn join(&self, address: IpAddr) -> Member {
        *self.0.lock().connections.entry(address).or_default() += 1;
        Member(self.clone(), address)
    }

    /// Has addresses give way until `room` ends: first those with over half as many connections as
    /// the largest, and after each `step` those with half as many again. The largest may be waiting
    /// for answers that take long.
    pub async fn thin_until(&self, room: impl Future<Output = ()>, step: Duration) {
        let thin = async {
            let _ends = Thinning(self);
            let mut too_many = self.0.lock().connections.values().copied().max().unwrap_or(0);
            loop {
                too_many /= 2;
                self.0.lock().too_many = Some(too_many + 1);
                sleep(step).await;
            }
        };
        tokio::select! {
            biased;
            () = room => {}
            () = thin => {}
        }
    }
}

struct Thinning<'a>(&'a Crowd);

impl Drop for Thinning<'_> {
    fn drop(&mut self) {
        self.0.0.lock().too_many = None;
    }
}

impl Member {
    pub fn must_give_way(&self) -> bool {
        let state = self.0.0.lock();
        state.too_many.is_some_and(|too_many| state.connections[&self.1] >= too_many)
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        let connections = &mut self.0.0.lock().connections;
        match connections.get_mut(&self.1).filter(|count| **count > 1) {
            Some(count) => *count -= 1,
            None => _ = connections.remove(&self.1),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_largest_addresses_give_way_first_and_only_while_somebody_waits() {
        let (crowd, step) = (Crowd::default(), Duration::from_secs(1));
        let members = [8, 3, 1].map(|count: u8| {
            Vec::from_iter((0..count).map(|_| crowd.join([10, 0, 0, count].into())))
        });
        let giving_way = || members.each_ref().map(|of_one| of_one[0].must_give_way());
        assert_eq!(giving_way(), [false; 3]);
        let mut waiting = Box::pin(crowd.thin_until(std::future::pending(), step));
        timeout(step / 2, &mut waiting).await.unwrap_err();
        assert_eq!(giving_way(), [true, false, false]);
        timeout(step, &mut waiting).await.unwrap_err();
        assert_eq!(giving_way(), [true, true, false]);
        drop(waiting);
        assert_eq!(giving_way(), [false; 3]);
        drop(members);
        assert!(crowd.0.lock().connections.is_empty());
    }
}
