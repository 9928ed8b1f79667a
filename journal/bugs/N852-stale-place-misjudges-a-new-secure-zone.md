# N852: a new secure zone took over by where the truck was first seen

State: fixed. Found by an independent tester (a model).

**Steps.** A truck with a secure yard is shunted from its west to its east. Its plan is then changed to name one half.

| the half | the truck | before the fix |
|---|---|---|
| west | stays | `exit`: "it has left west" |
| east, named 10 or 20 s after it sets off | is stolen | nothing |
| east, named 100 s after that | is stolen | the `exit` ends |

**Cause.** A zone takes over if it holds the place at which the truck was secured. That place was kept for as long as the zone held it.

**Fix.** The place moves when the truck stands elsewhere in the zone. It does not follow every fix, since the last one inside lies by the gate, where another outline of the same yard may not hold it.

**Tests.** `a_part_of_the_yard_takes_over_*` in `triage/tests/guard`, and [random changes on a cluster](../../tests/known-bugs/stress/fixed/N852-changes-around-thefts.py).
