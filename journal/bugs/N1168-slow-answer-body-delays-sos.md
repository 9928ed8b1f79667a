# N1168: a receiver's slow body delays the next SOS

State: open. No fix has been tried. Found by an independent tester (a model).

**How it shows.** A receiver says 200 at once, and ends its body 6 s later. The fourth of four presses takes 18 s, and status has no problem.

**Cause,** as read. `Sender::post` (`dispatch/src/webhooks/send.rs`) has its verdict from the status, but holds the endpoint's turn while it reads the body, only so that the connection can be used again.

**To try.** Give the turn back at the status.

**Test.** [`open/N1168-slow-answer-body-delays-sos.py`](../../tests/known-bugs/open/N1168-slow-answer-body-delays-sos.py), an expected failure.
