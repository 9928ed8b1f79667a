# N117: an alarm that was acknowledged while triage caught up was later New again

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** After an outage across a full hour, the action got 200. Two hours later, two nodes of three gave the alarm as new.

**Cause.** The action was entered under the published slice's hour. Triage then ended the alert in the hour before, and readers look only in the hours of its life.

**Fix.** An action on an open silence or breach is entered under the hour of its latest assessment, which lies between its birth and its end. That settles [N54](N54-action-lost-at-the-hour.md) too.

**Test.** `an_action_on_an_alarm_is_entered_in_an_hour_of_its_life`, in `dispatch/src/board/tests/alarms.rs`. Its second half was seen to fail without the fix.

**What is left.** An action that 0.6.0 entered too late is only in `/v1/actions`. To find those, each search would have to read every later hour of the ledger.
