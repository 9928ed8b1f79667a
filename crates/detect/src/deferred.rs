//! A value whose changes are made when it is next read.
//!
//! The parts of a shard that only detection reads are slow to change and to save, and no verdict
//! depends on them. So a log entry only notes the change, and a clone, which costs nothing, takes
//! the work to another thread. Readers see the same value whenever and wherever the work is done.
//!
//! The changes that are due form a chain, which grows for as long as nobody reads. So it is walked and
//! dropped in loops: a recursion would overflow the stack after a long stall.

use std::ops::Deref;
use std::sync::{Arc, Mutex, OnceLock};

struct Shared<T> {
    value: OnceLock<T>,
    /// What makes the value, while there is none.
    due: Mutex<Option<Due<T>>>,
}

struct Due<T> {
    before: Arc<Shared<T>>,
    change: Box<dyn FnOnce(&mut T) + Send>,
}

impl<T> Shared<T> {
    fn take_due(&self) -> Option<Due<T>> {
        self.due.lock().ok()?.take()
    }
}

impl<T: Clone> Shared<T> {
    #[inline]
    fn get(&self) -> &T {
        self.value.get_or_init(|| self.make())
    }

    fn make(&self) -> T {
        let (mut due, mut changes) = (self.take_due(), Vec::new());
        let mut value = loop {
            let Due { mut before, change } = due.expect("no change has panicked");
            changes.push(change);
            // A clone needs the earlier value too. Its holder may be done by the time that is made.
            if Arc::get_mut(&mut before).is_none() {
                before.get();
            }
            match Arc::try_unwrap(before) {
                Ok(mut own) => match own.value.take() {
                    Some(value) => break value,
                    None => due = own.take_due(),
                },
                Err(shared) => break shared.get().clone(),
            }
        };
        changes.into_iter().rev().for_each(|change| change(&mut value));
        value
    }
}

impl<T> Drop for Shared<T> {
    fn drop(&mut self) {
        let mut due = self.take_due();
        while let Some(Due { before, .. }) = due {
            due = Arc::into_inner(before).and_then(|own| own.take_due());
        }
    }
}

/// Clones share the value, and the work, until one of them is changed.
#[derive(Clone)]
pub struct Deferred<T>(Arc<Shared<T>>);

impl<T: Clone> Deref for Deferred<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        self.0.get()
    }
}

impl<T: Clone + Send + Sync + 'static> Deferred<T> {
    pub fn new(value: T) -> Self {
        Self(Arc::new(Shared { value: value.into(), due: Mutex::default() }))
    }

    /// Has `change` made before the next read, after any that is still due.
    pub fn defer(&mut self, change: impl FnOnce(&mut T) + Send + 'static) {
        let due = Due { before: self.0.clone(), change: Box::new(change) };
        self.0 = Arc::new(Shared { value: OnceLock::new(), due: Mutex::new(Some(due)) });
    }

    /// Makes the changes that are due, or waits for the thread that is making them.
    pub fn settle(&self) {
        let _: &T = self;
    }

    /// Copies the value first if a clone shares it.
    pub fn get_mut(&mut self) -> &mut T {
        self.settle();
        if Arc::get_mut(&mut self.0).is_none() {
            *self = Self::new(T::clone(self));
        }
        let value = Arc::get_mut(&mut self.0).and_then(|shared| shared.value.get_mut());
        value.expect("it is settled, and no clone shares it")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    #[test]
    fn changes_are_made_once_and_in_order_and_spare_earlier_clones() {
        static CHANGES: AtomicUsize = AtomicUsize::new(0);
        let add = |item| {
            move |list: &mut Vec<u8>| {
                CHANGES.fetch_add(1, Relaxed);
                list.push(item);
            }
        };
        let mut list = Deferred::new(vec![0]);
        list.defer(add(1));
        let earlier = list.clone();
        list.defer(add(2));
        assert_eq!(CHANGES.load(Relaxed), 0);
        let later = list.clone();
        list.get_mut().push(3);
        assert_eq!([&earlier[..], &later, &list], [&[0, 1][..], &[0, 1, 2], &[0, 1, 2, 3]]);
        assert_eq!(CHANGES.load(Relaxed), 2);
    }

    #[test]
    fn any_number_of_changes_can_be_due_when_it_is_read_or_dropped() {
        let behind = || {
            let mut count = Deferred::new(0);
            (0..1_000_000).for_each(|_| count.defer(|count| *count += 1));
            count
        };
        assert_eq!(*behind(), 1_000_000);
        drop(behind());
    }

    #[test]
    fn a_value_that_is_not_shared_is_changed_in_place() {
        let mut list = Deferred::new(vec![0]);
        let place = list.as_ptr();
        list.defer(|list| list[0] = 1);
        assert_eq!((list[0], list.as_ptr()), (1, place));
    }
}
