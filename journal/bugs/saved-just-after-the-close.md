# A fix that is sent 1 or 2 ms after its close is saved

State: no fault in the product. One test assumes too much.

**How it showed.** With ties in a team broken by node ID, `a_fix_that_is_sent_between_its_slices_close_and_its_alerts_is_late` fails on 5 of its 8 seeds.

**Cause.** A leader goes by the instant that a majority of clocks have surely reached. It knows the others' clocks as they were when their answers set out, so it lags by a message's way.
The status, `received` and the seal all come from that one time (`stamp`, in `ingest/leader.rs`), and so they agree. The test goes by the true time, and expects `late` from 1 ms on, where a way takes 1 or 2 ms.
It can pass only while its first probes reach the leader later than the lag, which depends on who leads.

**Test.** `around_a_close_a_fix_is_saved_only_if_it_is_dated_before_it` probes every node each millisecond, with a way of 15 ms. On 4 seeds, the last saved fix was sent 15 or 16 ms after the close.
Every saved fix is exported with a `received` before the close, and no late one is exported.

**Left.** The older test is unchanged, and may fail when placement changes. Its replacement should judge the first few milliseconds by `received`.
