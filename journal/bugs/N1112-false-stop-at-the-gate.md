# N1112: a truck that is switched off in its stop zone raises `stop` at the gate

State: fixed. Found by an independent tester (a model). [N1062](N1062-stop-with-the-engine-off.md)'s fix caused it, and no release had it.

**How it showed.** A truck waited at a gate, drove into its stop zone, sent one fix from there, and fell silent. All three such trucks raised `stop`.

**Cause.** A track forgets a stand only after a few fixes elsewhere. The rule for silent trucks took that stand, wherever the last fix was.

**Fix.** A stand counts only if the last fix is at it, as for a truck that is heard. Otherwise the stop counts from the last fix, so a wild one delays a true alert by the time that the truck had already stood.

**Test.** `tests/known-bugs/cluster/fixed/N1112-*.py`.
