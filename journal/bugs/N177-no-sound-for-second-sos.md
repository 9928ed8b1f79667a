# N177: no sound for a second SOS before the next close

State: fixed

**Found by** an independent tester (a model), in a browser. Release 0.6.0 has it too.

**How it showed.** One truck's SOS chimed. Another's, 5.5 s later, came into New without a sound.

**Cause.** The page chimed when the latest slice in which an alert had surfaced grew. An alarm surfaces before its slice closes, so
it silenced the later alarms of that slice, and its ordinary alerts too.

**Fix.** The pulse has a mark for each of the alerts that surfaced last: a hash of its ID and its raising, which is the same on every
node. The page chimes for one that it has not heard. A counter on the node was weighed and dropped, since two nodes' counts cannot be
compared after a failover.

**Test.** `dispatch/browser/alarms.test.js`: "each SOS chimes, though no slice has closed since the last", seen to fail.
`each_alarm_between_two_closes_is_news_and_its_close_is_none` checks the marks.

**Cost.** A pulse has up to 256 marks of about 22 bytes. Alerts within 3 s of a sound still share that sound.
