# F128: a fix that was refused as too far ahead is stored by a late call

State: open

**Found by** an independent tester (a model), who tried to break the fixes to calls and ingest.

**How it showed.** One link delayed all bytes by 10 s, and 100 trackers' clocks were 36 s fast. Their first request got 503 and their second `invalid`. Then the first call arrived, and 17 to 31 of the fixes were stored. In 0.4.0 that needs a sender who changes node. With detours it also happens through one node.

**Cause.** "Ahead" is the one final refusal that time undoes. A gateway turns it into `retry` only within the request whose call it gave up. The call has no deadline, and is judged when it arrives.

**Not tried, for lack of time.** The call could carry the gateway's time of arrival, and "ahead" be judged by that. It needs a new call, and care for a gateway with a wrong clock.

**Test.** The expected failure `tests/known-bugs/core/refused-fix-is-stored.py`.
