# C56: pages hang while two nodes are down, and stay stale afterwards

State: open. No fix has been tried. Found by an independent tester (a model), in Chromium.

**How it shows.** These are C56 and C57.

- **C56.** With two of six nodes down, the page of a vehicle of theirs, and any replay, show "Loading the tracks…" without end. `GET /v1/vehicles/ID` gives no answer in 30 s. Seven such pages slow the healthy ones.
- **C57.** After those nodes return, Search still gives half of the vehicles, and says that machines are down. An open Log stops following while alerts are stalled, and "close to alert" shows 12 ms.

**Cause,** as read. C56 is of [N891](N891-nearby-waits-for-its-own-vehicle.md)'s kind: the read of a track goes on trying. Search's stale list comes from `vehicleLinks` in `dispatch/web/pages/fields.js`.

**Test.** [`open/C56-vehicles-page-hangs-without-a-leader.py`](../../tests/known-bugs/open/C56-vehicles-page-hangs-without-a-leader.py), an expected failure for C56. C57 has none yet.
