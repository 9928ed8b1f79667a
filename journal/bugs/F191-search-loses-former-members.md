# F191: the search loses an alert's former members after 47 changes

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `dispatch2/search-loses-a-former-member.py`.

**How it showed.** No alert matched a truck that had led a long convoy and left it early.

**Cause.** Former members were read off the timeline, which is abridged. The search by tag, as the tester noticed in the code, did not look at them at all.

**Fix.** An incident keeps every vehicle that has left while it was an alert. The search uses those for IDs and tags alike. The list's filters stay with the present members.

**Test.** `an_alert_is_found_by_a_former_member_or_its_tag_however_many_changes_follow`, in `board/tests/mod.rs`.

**Cost.** One ID for each such vehicle, while the alert is on a board.
