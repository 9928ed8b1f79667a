//! A queue that shares a limited amount fairly: first between tokens, then between a token's flows.

use std::collections::BTreeSet;

/// A token's requests are hashed to so many flows, as in stochastic fair queueing.
pub const FLOWS: usize = 16;

/// A token's number, and one of its flows.
pub type Flow = (usize, usize);

/// The next to go is of the token that uses least, of its flow that uses least, and has the least `K`.
pub struct FairQueue<K> {
    tokens: Vec<Token<K>>,
    used: usize,
    waiting: usize,
}

struct Token<K> {
    used: [usize; FLOWS],
    queues: [BTreeSet<K>; FLOWS],
}

impl<K> Default for FairQueue<K> {
    fn default() -> Self {
        Self { tokens: Vec::new(), used: 0, waiting: 0 }
    }
}

impl<K: Ord> FairQueue<K> {
    fn token(&mut self, number: usize) -> &mut Token<K> {
        while self.tokens.len() <= number {
            self.tokens.push(Token { used: [0; FLOWS], queues: Default::default() });
        }
        &mut self.tokens[number]
    }

    pub fn used(&self) -> usize {
        self.used
    }

    /// Notes that a request which used `before` now uses `after`.
    pub fn charge(&mut self, (token, flow): Flow, before: usize, after: usize) {
        let used = &mut self.token(token).used[flow];
        *used = *used + after - before;
        self.used = self.used + after - before;
    }

    pub fn push(&mut self, (token, flow): Flow, key: K) {
        self.waiting += usize::from(self.token(token).queues[flow].insert(key));
    }

    pub fn remove(&mut self, (token, flow): Flow, key: &K) {
        self.waiting -= usize::from(self.token(token).queues[flow].remove(key));
    }

    /// A flow whose first may not go is passed over.
    pub fn pop_if(&mut self, may_go: impl Fn(&K) -> bool) -> Option<K> {
        if self.waiting == 0 {
            return None;
        }
        let flows = self.tokens.iter_mut().flat_map(|Token { used, queues }| {
            let of_token: usize = used.iter().sum();
            used.iter().zip(queues).map(move |(of_flow, queue)| ((of_token, *of_flow), queue))
        });
        let (_, queue) = flows
            .filter(|(_, queue)| queue.first().is_some_and(&may_go))
            .min_by(|(a, of_a), (b, of_b)| (a, of_a.first()).cmp(&(b, of_b.first())))?;
        self.waiting -= 1;
        queue.pop_first()
    }
}
