# N44: the survivors in an idle cluster pair up late

State: fixed

**Found by** an independent tester (a model), with the script `core/idle-survivors-pair-up-late.py`.

**How it showed.** With no load, one node was killed and another restarted 2 s later. It then waited for the dead one. The runbook promises a pair after about a second.

**Cause.** Resting nodes call each other once in 2 s, so nobody noticed the death sooner. A leader that had woken still granted a resting follower 2 s more
of silence, and the probe slept through its period of rest.

**Fix.** The transport tells of a connection that breaks. A node that shares a log with that peer ends its rest, and rouses the logs that the peer led. A leader that
has woken misses a follower after the usual silence, which wakes the other follower's probe.

**Test.** `the_survivors_in_an_idle_cluster_pair_up_within_a_second`, in `node/tests/simulation/timelines.rs`, kills each node in turn, in six phases of the rest. It was seen to fail without the fix.
The tester's script passes.

**Cost.** A broken connection costs its node 5 s of rest.

**What was ruled out.** A shorter period of rest, which every idle node would pay for all the time.
