//! How much of a queue each sender fills, so that overload refuses those who cause it.

use std::collections::BTreeMap;

use parking_lot::Mutex;

#[derive(Default)]
pub struct Line(Mutex<BTreeMap<String, usize>>);

/// An amount that is in the line until this is dropped.
pub struct Place<'a> {
    line: &'a Line,
    sender: &'a str,
    amount: usize,
}

impl Line {
    pub fn join<'a>(&'a self, sender: &'a str, amount: usize) -> Place<'a> {
        *self.0.lock().entry(sender.into()).or_default() += amount;
        Place { line: self, sender, amount }
    }

    pub fn length(&self) -> usize {
        self.0.lock().values().sum()
    }

    /// Whether the line fills `room`, and this sender an equal share of that. The others may go
    /// past it, until those who have more than their share are served.
    pub fn is_full_for(&self, sender: &str, room: usize) -> bool {
        let amounts = self.0.lock();
        amounts.get(sender).is_some_and(|own| own * amounts.len() >= room)
            && amounts.values().sum::<usize>() >= room
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut amounts = self.line.0.lock();
        match amounts.get_mut(self.sender) {
            Some(own) if *own > self.amount => *own -= self.amount,
            _ => drop(amounts.remove(self.sender)),
        }
    }
}
