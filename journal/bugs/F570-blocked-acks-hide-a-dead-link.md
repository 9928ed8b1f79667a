# F570: a bridge whose acknowledgements fill the socket never notices a dead link

State: fixed

**Found by** an independent tester (a model), on clients: the script `F570-blocked-acks-hide-a-dead-link.py`. 0.4.0 has it too.

**How it showed.** Over TLS, the broker's link died in silence while the bridge held 16,000 messages, and then the cluster took them. The bridge did not reconnect in 90 s, and logged nothing.

**Cause.** The MQTT client waits for each write with no limit, and sends no ping meanwhile. The bridge judged the link only at a ping.

**Fix.** `bridge/src/pulse.rs` also ends a connection whose client has not woken for one and a half ping periods, which is a broker's limit for a silent client. The ping's timer can wake it once, so that takes 15 to 25 s.

**Tests.** `a_link_that_takes_no_bytes_is_given_up` and `a_slow_write_goes_on_while_it_moves`, in the same file.

**Cost.** By reasoning, not measured: a living link so slow that a full socket gains no room in 15 s is also given up. The broker then sends the unacknowledged messages again, which is harmless.
