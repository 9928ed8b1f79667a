# N75: `stop` and `dark` outlive their plan

State: fixed

**Found by** an independent tester (a model).

**How it showed.** Six of six stayed open after the plan was deleted, had ended or was relaxed.

**Cause.** Only driving on or reporting again ended them.

**Fix.** Both are judged in each slice by the limits in force. One that a plan raised is weighed once more against its place and company when that limit goes. A truck that is still dark gets an end that says so.

**Test.** `a_stop_and_a_blackout_end_with_the_limit_that_raised_them`, in `triage/tests/guard`. It was seen to fail on 0.6.0's rules.

**Cost.** One more stored reason for an end.
