//! How long the coordinator may pause on purpose.
//!
//! Once a slice's alerts are out, its commits and advances are spread over time, so that no two shards
//! hold up their acknowledgements together. But the next slice's early work waits for all of them. So
//! the pauses are shares of the time that neither needs.

use std::time::Duration;

/// The commits and advances take about this many times as long as the alerts did.
const WORK_AFTER_ALERTS: u32 = 3;

/// `early_work` must begin so long before the next close. `alerts_took` runs from the last close.
pub fn spare_time(until_close: Duration, early_work: Duration, alerts_took: Duration) -> Duration {
    until_close.saturating_sub(early_work + WORK_AFTER_ALERTS * alerts_took)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cluster_near_its_limit_has_none() {
        let ms = Duration::from_millis;
        assert_eq!(spare_time(ms(9_800), ms(1_000), ms(200)), ms(8_200));
        assert_eq!(spare_time(ms(8_600), ms(5_300), ms(1_400)), ms(0));
    }
}
