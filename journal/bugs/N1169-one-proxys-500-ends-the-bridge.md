# N1169: a 500 from one of several URLs ends a bridge

State: open. No fix has been tried. Found by an independent tester (a model).

**How it shows.** One of three proxies answers 500. The bridge exits, ten times in 12 s if it is restarted, and so does `send`. The broker keeps the messages, but they wait.

**Cause,** as read. `Client::outcome` (`client/src/connect.rs`) takes only 408, 429 and 502 to 504 as passing, and `may_be_local` lacks 500. So one URL's answer fails the whole sender.

**To try.** Try the other URLs first.

**Test.** [`open/N1169-one-proxys-500-ends-the-bridge.py`](../../tests/known-bugs/open/N1169-one-proxys-500-ends-the-bridge.py), an expected failure.
