//! Instants and slice numbers.

/// Milliseconds since the Unix epoch, or a span in milliseconds.
pub type Millis = i64;

/// A slice's number: slice `n` covers `[n * slice_ms, (n + 1) * slice_ms)`.
pub type Slice = i64;

/// The first instant that a fix cannot have: the start of the year 9999.
pub const TIME_END_MS: Millis = 253_370_764_800_000;

/// A late fix that is older when it arrives is not kept.
pub const LATE_AGE_MS_MAX: Millis = 7 * 86_400_000;

/// Formats an instant as RFC 3339 in UTC, with a fraction only where it has one.
pub fn rfc3339(time_ms: Millis) -> String {
    match jiff::Timestamp::from_millisecond(time_ms) {
        Ok(timestamp) => timestamp.to_string(),
        Err(_) => format!("{time_ms} ms"),
    }
}
