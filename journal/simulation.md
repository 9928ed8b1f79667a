# Simulating whole clusters

## The problem

The node was written quickly and worked on a healthy cluster. Its promises are about the other days:
a machine cut off one way during a move, a disk that comes back older than it left. Real processes
can show a few dozen such cases in ten minutes, and cannot repeat one. So production nodes also run
on one thread, under tokio's paused clock, on the simulated disk and network of `convoy-replica`.

The starting design named `turmoil` and `madsim`. Neither was tried. All I/O already went through
two small traits, so the simulation needed only their other implementations.

## What a run does

A seed picks one of five shapes, from 3 machines with a node each to 4 with three. Clients send
fixes (late, repeated and conflicting ones too), declare destinations, create records and follow the
feed, through any node. For 40 simulated seconds, five sources of faults run at once:

| source | faults |
|---|---|
| network | a machine isolated, deaf or mute; one link cut; a random split; loss; delay |
| processes | power loss of a node, one machine, two or all; a graceful stop; a disk that fails in mid-write; an empty, rolled-back or bit-flipped disk |
| disks | syncs of up to 2 s; nearly full |
| clocks | one machine 0.7 s to an hour out, and jumping |
| operator | drain and undrain, which keeps copies moving under the other faults |

Most faults last under 4 s, and a few up to 90 s. Then the cluster must heal, and what the clients
recorded is checked: every acknowledged fix is exported once, nothing else is, every verdict has its
reason, and every node's feed equals the reference's. A panic in any task, or a node that stops by
itself, fails the seed. Twenty-one stories add limits on time for particular faults.

A second kind of run has six faults of one machine each, with the cluster whole in between, and holds
alerts to 5 s and each shard's stalls to 3 s. Over 120 seeds the worst were 1.7 s and 1.9 s.

## What it found

No run lost a fix or gave a wrong answer. Every bug cost time or a node. The first four were
suspected from reading the code or a real run's log, and then shown by a story written for them, or
by one that had never been run.

| shown by | what happened | cause | now |
|---|---|---|---|
| one link cut, seeds 0 to 3 | no alerts for 21 to 57 s of a 60 s cut | The coordinator and a shard's leader each kept a majority through the third node, so no election came, and they could not talk | A holder that names a leader whom the caller cannot reach passes the call on. Slowest alert 0.36 s |
| damaged archive, all 6 seeds | the node exited at its start | A restart reads recent files back. The repair failed, since the peers were starting too | It waits for them |
| hung disk, all 6 seeds | the node kept its leads | Followers commit without it. Nothing showed until 256 MiB were unsynced, from when it would have refused every fix | A disk 2 s behind gives up its leads |
| syncs of 0.3 to 0.5 s and a dead leader, seeds 1, 3, 5 | no lasting leader until the disks recovered | A leader's first heartbeat waits for the follower's sync. The follower took that for silence, and stood | A follower that owes an answer does not stand |
| the same story, after that fix | the same 6 s stall | The new leader at once handed over to the preferred one, which could not sync in time. A failed transfer costs a whole election | A lead that is only misplaced waits for prompt disks |
| seed 1450 | a node stayed drained | A drain that had timed out arrived after the undrain | An order names the topology version that it is for |
| seeds 1313, 1720 | a clean stop was reported as a failure | The stop cut a replica's start short | Not a failure |
| seeds 2771 and 4905, the only failures in 5,800; then a story, with all 6 seeds | a node with a damaged archive file exited at its start | Its shard had moved while it was away. It asked the voters that its log knew, who had discarded their copies, and concluded that the file was lost | It asks the holders that the topology names. A peer that has left the group is no evidence of a loss |
| seeds 24105 and 24894 | no alerts for 4.8 s, and nothing in any log | A source's copy moved away between the survey and the seal, so it waited for ever. We had known of this and put its cost at 0.7 s, which holds only while most other nodes have finished | A source fails when its copy goes. Those seeds then met the case in 123 of 200 runs, and passed all |
| seed 20916 | a slice took 5.6 s | [Two sources were cut off from their leaders](hedging.md#wrong-guesses) | A source fails after 600 ms without a leader |
| seeds 32460 and 36933, in every run | a second disk was wiped while the first was not yet made good, and the cluster never recovered | The run had waited for status to show three current copies, as the runbook says to. Heartbeats of the old node had waited in a cut link, and counted as fresh when it healed | A heartbeat echoes the time of the coordinator's last answer, and counts only if that is recent |
| seed 34285, in 16 of 48 runs | a node with a damaged archive file exited at its start | Its peers were behind its own checkpoint, so they had not made the file yet, and it concluded that the file was lost | It keeps asking. The seed then met the case in 20 of 48 runs, and passed all |

A seed's run changes with the code, so those numbers show the bugs only on the commits before their
fixes.

These came from reading alone, and no test failed without them:

- A move counted as done before its last entry was committed, so the old copy could be discarded
  while its vote was still needed. A move that was called off left its learner behind.
- A node that an attempt had left out never heard that the slice was done, and refused fixes whenever
  its threads were busy.
- Patience with stragglers doubled after any failed attempts, also instant ones, up to 9.6 s.
- A lead could be handed to a copy that was far behind, with writes stopped meanwhile.
- A leader with a full disk refused fixes although a majority had room, and one full copy took them
  although the third was dead.

For the cut link there were two options. Moving every lead to the node that reaches both is simpler,
but helps only where the coordinator shares a group with the leader. Only the relay was built.

## Wrong guesses, and a wrong check

The very first run spun for ever on a sleep of no length, which lets a paused clock stand still. We
expected more of those. There were none.

The next failure, "fixes are saved that were refused or never sent", was the check's own. A gateway
that resends after a failover gets `Repeat`, which clients see as `saved`, and the check did not count
it as a claim.

When leaders flickered on a busy machine, we suspected that heartbeats wait behind syncs, or time out
after their 60 ms interval. `openraft`'s source shows neither, apart from a leader's first heartbeat.

Retries on a real cluster with no fault were put down to handovers. A story with 24 drains and their
handovers has no retry, and had none before any fix. Nor had 137 s at the full load, with handovers.
The node that wrongly thought itself behind is the likelier cause, but that was not shown.

## Can it fail?

Each of these was put in on purpose:

| change | caught by |
|---|---|
| a leader trusts its own clock | 14 of 24 random seeds |
| the log is never synced | random seeds, mostly as a cluster that cannot recover |
| a restarted replica votes at once | **none of 24 random seeds**; all 6 of the rolled-back story, written for that reason |
| a follower stands while it owes an answer | all 6 seeds of its story |
| a passing replica state is not published | all 6 seeds of a story about late answers |

The last is a bug that real processes found first: the task that seals slices slept for ever. 192
random seeds had passed with it, probably because any later fault woke the task, and a random run
demands progress only at its end. The story demands it after each spell.

## Replay

With `RUSTFLAGS="--cfg tokio_unstable"`, a seed replays exactly: 16 seeds run twice give the same
fixes, events, and sum of the times of all answers. Without it, tokio seeds the generator that orders
some wake-ups from the system, and offers no stable way to set it. The flag is not in a checked-in
cargo configuration, so that `cargo build` makes what users install. `.ci/run` builds its tests with it.
For 0.6.1, all 306 tests of the nodes' simulation ran twice with it, on 2 and on 5 threads a test. Each seed logged the same lines at the same times, 332,861 in all.
`openraft` needed no fork: its election timer, which is random, is switched off for our own.

## Cost

A seed takes about 1.5 s of CPU, with a flat profile: allocation, wake-ups and heartbeats. The 200
seeds of the ordinary test come to about 350 s of CPU, and the stories to 100 s. The sweeps:

| code | seeds run | failed |
|---|---|---|
| before the fixes for slow disks | about 1,600 | 1450 and 1720, above |
| with those | about 700 | 1313 and 1450, above |
| with every fix above (955923e) | about 3,470 of a planned 10,000; the run was cut short | none |
| with hedges and annexes (add1bf5), seeds from 20,000 | 7,000 | 20916, 24105 and 24894, above |
| 4812c0e, seeds from 30,000 | 9,500 | 32460, 34285 and 36933, above |
| d6b1d13, seeds 0 to 9,999 | 10,000 | none |
| c140370, seeds from 30,000 | 10,000 | 34069 and 36167: [a copy deleted while it voted](moving-a-copy-back.md) |
| ea59d2e, the same seeds | 10,000 | 36230: a status that counted a removed copy |
| 676de5a, the same seeds | 10,000 | none |
| 3d9b2de, seeds from 40,000 | 2,000 | 40157, with one faulty machine: alerts 8 s late, [below](#a-cut-between-crowded-machines) |
| b59baa0, the same seeds and more | 10,000 | none |

Most sweeps have found faults, at one seed in 400 to 10,000, and this build runs a seed differently each time.
So a clean sweep shows that the rate is low, not that it is zero. For the stale heartbeat we first suspected
the test, since it wipes a disk only 2 s after the last. Waiting longer there would have hidden a status that lied.

## A cut between crowded machines

Three machines ran two nodes each, and the link between two of them was cut. Each failed attempt marks the node that called and the one that was silent, and the next
leaves out the latest suspects, up to a third of the nodes. That was one node on each side of the cut, so the other two still had to talk, and alerts waited for as long as the cut lasted.
Our stories had cut single links, or whole machines off from all.

Once there are two suspects, an attempt now leaves out the worst one's whole machine, if it can spare that many nodes. A new story cuts each pair of machines for 40 s.
One of its twelve seeds had alerts 23 s late before, and none is over 5 s now. A machine with over a third of the nodes is still not left out whole.

## What it cannot show

- Work takes no time here, so overload, memory and the refusals that follow from them are left to
  real processes. So are races between threads, and pauses: an isolated node's timers run on.
- The simulated network is harsher than the real one in one way: every call to a silent peer waits
  300 ms, where real calls fail at once after the first.

## Left as it is

- A killed node at the full load is ready 9.4 to 10.2 s after its return (three kills, a very busy
  machine). That is 24 s of CPU, to rebuild the recent fixes from the archive and replay the log, and
  a quarter of it is the kernel clearing fresh pages. Alerts waited 0.65 s at most meanwhile, but a
  second failure in those seconds would hold them up. [Reloading by track](vehicle-state.md) later halved it.
