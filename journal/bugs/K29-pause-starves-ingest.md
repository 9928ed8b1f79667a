# K29: when processors were short, ingest stalled for tens of seconds

State: fixed

**Found by** our own CI, whose scenarios failed now and then beside other work. We had reordered CI and not found the cause.

**How it showed.** We ran `slow-loss` five times at once on 0.4.0 and five times on the new build, on a machine with a load of 60 to 90 on 32 cores. Five of the ten stalled ingest for 5 to 41 s, long after the
12 s fault had ended. Every node answered `retry` to a load of 2,500 fixes a second, and saved nothing.

**Cause.** The coordinator pauses ingest when a slice is 3 s overdue and some node is at work, "for at most 7 s in 10". It took its place in that round from how late the *oldest unpublished slice* was.
But when detection just keeps pace, some seconds behind, one slice after another is equally late. The place in the round never moves, and the pause never ends. It did no good either: the load was
so light that ingest took nothing from detection.

**Fix.** The round runs on the steady clock, from when the alerts fell behind (`ingest/close.rs`). And a pause that has lasted half a second lets a sixteenth of the window's least pace through, nearest close first
(`admission/window.rs`). That is 25,000 fixes a second, or about a seventh of one core.

**Tests.** `ingest_has_its_turns_while_one_slice_after_another_is_equally_late`, and `a_light_load_goes_on_through_a_pause`. `a_paused_window_refuses_and_opens_by_itself` demanded that nothing be saved; it now allows the trickle.

**Cost.** In overload, detection shares the processors with that trickle.

**Not taken.** A gateway could ignore the pause while little is offered to it. But senders repeat what is refused, so a short stall makes a light load look heavy, and the pause would feed itself.
