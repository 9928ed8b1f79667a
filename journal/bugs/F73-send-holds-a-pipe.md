# F73: `send -` holds a pipe's fresh fixes until they are late

State: fixed

**Found by** an independent tester (a model), on clients, with the script `clients/send-holds-a-pipe.py`.

**How it showed.** A producer wrote 100 fixes every 5 s. None was saved while the pipe was open, three quarters ended as `late`, and the status was 0.

**Cause.** The reader is made for large files. It fills blocks of 512 KiB, takes up to 64 of them, and reads the next 64 before it gives out the first.

**Fix.** For `send`, anything but a regular file is read by a thread of its own. When the pipe is empty and the oldest bytes have waited for 200 ms, the whole rows in hand are parsed and sent, with no reading ahead.
A pause can fall anywhere, since producers flush by size. So a half line waits, as does a record whose quote is open. A quote that has been open for 16 lines is taken for a stray one.

Treating each short read as a pause would have needed no thread. But a read that fills its buffer exactly, or a decoder in between, hides the pause. `scan` keeps the old reader, so its result never depends on timing.

**Test.** `the_rows_of_a_pipe_are_sent_as_they_come`, in `cli/tests/processes/traffic.rs`, for CSV with a title and a quoted line end, JSON Lines and a JSON array.

**Cost.** A fast pipe is no longer read and parsed at the same time. Judging a stream by its first lot brought F136, F138 and F139. An array's element waits for the comma after it. That rows after a stray quote waited too was [F289](F289-inch-mark-holds-a-pipe.md).
