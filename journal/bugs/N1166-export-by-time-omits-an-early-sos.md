# N1166: an export by time omits the SOS of a fast clock

State: open. No fix has been tried. Found by two independent testers (models).

**How it shows.** A stored SOS from a clock that is two hours ahead is in the whole export, and in no window of `by=time&late=true`.

**Cause,** as read. `read` (`api/src/export.rs`) reads late rows only from `ahead_ms_max` before `from`, though a kept alarm may have been received long before its time.

**To try.** With `by=time`, read the late rows that have alarms from the beginning.

**Test.** [`open/N1166-export-by-time-omits-an-early-sos.py`](../../tests/known-bugs/open/N1166-export-by-time-omits-an-early-sos.py), an expected failure.
