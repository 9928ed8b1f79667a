# F66: an old alert that is acknowledged now is in no section on another node

State: fixed

**Found by** an independent tester (a model), on dispatch: the script `dispatch/handled-old-alert-missing-on-other-nodes.py`.

**How it showed.** An alert that had ended over two hours before was acknowledged, and only the node that took the action listed
it.

**Cause.** The action is entered under the hour in which the alert closed. A new board read the last hour's actions by hour, and
added only unhandled alerts from the past.

**Fix.** A new board also reads the last hour's actions by number. Any recent action on an alert that a board lacks has that alert
traced.

**Test.** `dispatch/src/board/tests/stories.rs`, over HTTP: `an_old_alert_is_listed_for_an_hour_after_an_action`.

**Cost.** One bisection of the ledger for each new board, in the background.
