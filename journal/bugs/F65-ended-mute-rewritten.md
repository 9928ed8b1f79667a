# F65: later changes move ended alerts between New and Muted

State: fixed

**Found by** two independent testers (models), on dispatch and on wrong answers: the scripts
`dispatch/ended-mute-follows-later-changes.py` and `answers/evicted-mute-brings-alerts-back.py`.

**How it showed.** Swapping two owners' trucks, renaming a zone, or making enough mutes to evict an old one changed the section of
alerts that had ended.

**Cause.** Whether an alert had closed under a mute was worked out again and again, from today's tags and the mutes that were
still kept.

**Fix.** Triage records its ruling in the assessment with which an alert closes, and boards take that as final.

**Test.** `dispatch/src/board/tests/rebuilt.rs`: `an_alert_that_closed_under_a_mute_stays_muted_when_the_mute_is_forgotten`.

**Cost.** Alerts that closed under 0.4.0 have no ruling, and are still judged by the rules as they are kept.
