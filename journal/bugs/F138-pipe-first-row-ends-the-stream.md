# F138: `send -` ends at one odd first row

State: fixed

**Found by** an independent tester (a model), on the fixes to the clients, with the script `client-fixes/pipe-first-row-ends-the-stream.py`.

**How it showed.** A first CSV row whose time had no zone, or a first line `{"subscribed":["fleet"]}`, ended the command before the 40 good rows came. No release had this.

**Cause.** The fix of F73 handed a single row to two checks that were made for a block of 512 KiB: "most rows cannot be read" and "this is one JSON object".

**Fix.** Both wait for the evidence that they had before. The first applies once 512 KiB have come, or at the end, and good rows are sent meanwhile.
A lone line that looks like a whole document is held until something follows it or the pipe ends. It has no position, so nothing is delayed.

**Test.** `an_odd_first_row_does_not_end_the_stream`, in `formats/src/file/pipe_tests.rs`. `a_stream_that_is_wrong_as_a_whole_still_fails` guards the checks themselves.

**Cost.** A slow feed whose times all need a flag fails as late as in 0.4.0. Its refusals are now printed meanwhile (F136).

**What was ruled out.** A least count of bad rows, such as 100. One tracker's backlog at the start of a feed would reach it.
