//! How many requests a sender has under way.
//!
//! A refused request has still crossed the network. So a sender that tried all its waiting batches
//! again each second would take from an overloaded cluster much of what it could save. The window
//! narrows with each refusal and widens with answers, until about one request in five is refused.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

const WIDTH_MIN: usize = 8;
const ANSWERS_A_PLACE: usize = 4;

pub struct Window {
    places: Arc<Semaphore>,
    /// The most places that may be given up.
    spare: usize,
    /// The answers that it takes to win back those that have been.
    owed: Mutex<usize>,
}

impl Window {
    pub fn new(width: usize) -> Self {
        let spare = width.saturating_sub(WIDTH_MIN);
        Self { places: Semaphore::new(width).into(), spare, owed: Mutex::new(0) }
    }

    pub async fn place(&self) -> SemaphorePermit<'_> {
        self.places.acquire().await.expect("the semaphore is never closed")
    }

    /// At the narrowest, the place stays empty for `rest` instead.
    pub fn refused(&self, place: SemaphorePermit, rest: Option<Duration>) {
        let mut owed = self.owed.lock();
        if owed.div_ceil(ANSWERS_A_PLACE) < self.spare {
            *owed += ANSWERS_A_PLACE;
            place.forget();
        } else if let Some(rest) = rest {
            place.forget();
            let places = self.places.clone();
            tokio::spawn(async move {
                tokio::time::sleep(rest).await;
                places.add_permits(1);
            });
        }
    }

    pub fn answered(&self) {
        let mut owed = self.owed.lock();
        if *owed > 0 {
            *owed -= 1;
            self.places.add_permits(usize::from(owed.is_multiple_of(ANSWERS_A_PLACE)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn rests_bound_the_refusals_a_second_however_many_wait() {
        let (window, began) = (Window::new(WIDTH_MIN), tokio::time::Instant::now());
        for _ in 0..=10 * WIDTH_MIN {
            window.refused(window.place().await, Some(Duration::from_secs(1)));
        }
        assert_eq!(began.elapsed().as_secs(), 10);
    }

    #[tokio::test]
    async fn it_narrows_to_a_floor_and_widens_to_what_it_was() {
        let window = Window::new(20);
        for _ in 0..100 {
            window.refused(window.place().await, None);
        }
        assert_eq!(window.places.available_permits(), WIDTH_MIN);
        (0..2 * ANSWERS_A_PLACE).for_each(|_| window.answered());
        assert_eq!(window.places.available_permits(), WIDTH_MIN + 2);
        (0..100).for_each(|_| window.answered());
        assert_eq!(window.places.available_permits(), 20);
    }
}
