# F24: a restart within a slice loses one alert's start and another's end

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `dispatch/rejudged-slice-skips-held-start.py`.

**How it showed.** Tags changed while an endpoint was stuck inside a slice. After a restart a held start was never sent, and nor was the end of a delivered one.

**Cause.** The cursor was saved inside the slice, but the memory was that of the slice before. A successor judged the events behind the cursor again, perhaps differently, and sent none of them.

**Fix.** Each message carries the changes to the memory up to its event. They are applied when it is taken, and saved with the cursor. `Progress` says how far the memory has come, and a successor judges nothing before that.

**Test.** `a_new_filter_does_not_judge_again_what_has_been_held_or_delivered`, in `api/tests/http/catching_up.rs`. It changes the filter, since the recorded tags of F23 alone make the tester's story come out right.

**Cost.** None measured.
