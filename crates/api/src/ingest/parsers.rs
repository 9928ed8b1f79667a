//! The line of bodies that wait to be unpacked or parsed.
//!
//! The node's gate comes after it, and sees no overload while this line holds the requests back. A
//! bound on its bytes is no bound on its time, since these threads may get little of a busy core.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use convoy_service::Line;
use tokio::time::timeout;

use crate::{ApiError, Lane};

/// While a body has waited for so long, further ones are refused unread.
const WAIT_LONG: Duration = Duration::from_millis(500);
const WAIT_MAX: Duration = Duration::from_secs(2);

pub struct Parsers {
    pub lane: Lane,
    /// The bytes that wait.
    line: Line,
    /// Each body that has waited long holds a clone.
    overdue: Arc<()>,
}

fn refusal() -> ApiError {
    ApiError::overloaded("this node is parsing all that it can")
}

impl Parsers {
    pub fn new(threads: usize) -> Self {
        Self { lane: Lane::new(threads), line: Line::default(), overdue: Arc::default() }
    }

    /// Refuses a body that would wait too long, unless its sender fills under half of an equal
    /// share. With whole shares, senders would take turns to outgrow each other.
    pub fn check(&self, sender: &str) -> Result<(), ApiError> {
        let is_full = Arc::strong_count(&self.overdue) > 1
            && self.line.is_full_for(sender, self.line.length() / 2);
        if is_full { Err(refusal()) } else { Ok(()) }
    }

    /// Runs a job in its turn, or refuses it if that does not come in time.
    pub async fn run<T: Send + 'static>(
        &self,
        sender: &str,
        bytes: usize,
        job: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let place = self.line.join(sender, bytes);
        let mut turn = pin!(self.lane.turn());
        let turn = match timeout(WAIT_LONG, &mut turn).await {
            Ok(turn) => turn,
            Err(_) => {
                let _overdue = self.overdue.clone();
                timeout(WAIT_MAX - WAIT_LONG, turn).await.map_err(|_| refusal())?
            }
        };
        drop(place);
        turn.run(job).await
    }
}

#[cfg(test)]
mod tests {
    use axum::http::StatusCode;
    use tokio::time::{Instant, sleep};

    use super::*;

    const MOMENT: Duration = Duration::from_millis(10);

    #[tokio::test(start_paused = true)]
    async fn a_line_that_stands_still_refuses_newcomers_and_then_those_in_it() {
        let (parsers, came) = (Parsers::new(1), Instant::now());
        let _taken = parsers.lane.turn().await;
        let (outcome, ()) = tokio::join!(parsers.run("a", 1, || Ok(())), async {
            sleep(WAIT_LONG - MOMENT).await;
            assert!(parsers.check("a").is_ok());
            sleep(2 * MOMENT).await;
            assert_eq!(parsers.check("a").unwrap_err().status, StatusCode::TOO_MANY_REQUESTS);
        });
        assert_eq!(outcome.unwrap_err().status, StatusCode::TOO_MANY_REQUESTS);
        assert_eq!(came.elapsed(), WAIT_MAX);
        assert!(parsers.check("a").is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_senders_that_fill_the_line_are_refused() {
        let parsers = Parsers::new(1);
        let _taken = parsers.lane.turn().await;
        let wait = |sender, bytes| parsers.run(sender, bytes, || Ok(()));
        let (.., admitted) =
            tokio::join!(wait("flood", 60), wait("eager", 30), wait("modest", 10), async {
                sleep(WAIT_LONG + MOMENT).await;
                ["flood", "eager", "modest", "new"].map(|sender| parsers.check(sender).is_ok())
            });
        assert_eq!(admitted, [false, false, true, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_that_has_waited_long_keeps_its_place() {
        let parsers = Parsers::new(1);
        let taken = parsers.lane.turn().await;
        let (order, next) = (Arc::new(parking_lot::Mutex::new(Vec::new())), WAIT_LONG - MOMENT);
        let send = async |name, after| {
            let order = order.clone();
            sleep(after).await;
            let note = move || {
                order.lock().push(name);
                Ok(())
            };
            parsers.run(name, 1, note).await
        };
        let (first, second, ()) =
            tokio::join!(send("first", Duration::ZERO), send("second", next), async {
                sleep(WAIT_LONG + MOMENT).await;
                drop(taken);
            });
        assert!(first.is_ok() && second.is_ok());
        assert_eq!(*order.lock(), ["first", "second"]);
    }
}
