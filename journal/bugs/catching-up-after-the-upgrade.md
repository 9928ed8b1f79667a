# Two leads: a webhook that catches up after the upgrade, and kept rows that went early

State: one fault fixed, and the rest explained

## A missed message

Ninety convoys left a muted zone, outlasted a mute, halted and set off, or were taken over. Two endpoints were live on 0.5.0, and two were refused until after the upgrade.
In four runs of about 400 messages, 120 of them released, both kinds got the same messages. Three of those runs paused the old coordinator every few seconds. So the tester's miss was not repeated.

Reading the code gave one way to it. Release 0.5.0 skipped slices when it was behind, and the new code took an assessment from before a skipped slice as proof that nothing was raised in it.
A convoy that set off again in that slice was neither sent nor held. `date_back` in `dispatch/src/webhooks/assessed.rs` now lets the later assessment tell, and has the test. We do not know that this is what the tester saw.

## Other priorities

That was repeated: 11 where the live endpoint had 1. Release 0.5.0 assessed a new alert twice in its slice, and sent the first, provisional result. A message that is sent after the upgrade has the last. That is the better answer, so it stays.

## Kept rows

Under a retention of 20 minutes, 5,158 distinct rows were kept, and the export was read every 35 s of the cluster's time. None went before its 20 minutes.
One row was also sent again and again, and that was missing from some exports after 24 minutes. A repeat is answered `kept` since its original is stored, and the original's period is the one that counts. The manual now says so.
