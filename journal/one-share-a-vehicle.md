# One share a vehicle

**Problem.** [Cuts](unheard-is-not-gone.md) kept silence from making convoys, at no stated cost. Independent testers (models) then found that a busy port is cut in nearly every slice.
Each piece was judged against every member of every cut, so an outage held all alerts for minutes ([N1020](bugs/N1020-an-outage-in-a-port-holds-all-alerts.md)), and nodes took up to 4.6 times their memory ([N1021](bugs/N1021-cuts-pass-memory.md)).
The table of eight rows also hid true convoys until their cut ran out ([N1022](bugs/N1022-a-convoy-that-drives-on-is-hidden.md), [N965](bugs/N965-packs-leave-a-silent-lay-by.md)).

The new terms have an order. The cost follows the fleet. No true convoy is hidden, or over 200 s late. Only then, silence makes as few false groups as it can.

**Choice.** A vehicle remembers only the ID of the last group that was cut with it, and no place. A piece is held back while it is *now* within a chain of 300 m of a larger piece or of a crowd of its fellows, and silence can explain the gap.
One that drives waits for 180 s at most, or 270 s in a crowd. [The definition](../docs/definition.md#unheard-is-not-gone) has the rule.

## The designs

All were built in the reference ([the patch](experiments/cuts/smaller-rules.patch), against `ec1ea2b7`), and run on the same stories by [one script](experiments/cuts/compare-rules.py).

| design | `TRIAL` | what it is |
|---|---|---|
| none | `none=1` | 0.6.1, which takes the unheard for gone |
| table | `table=1` | `dd199e02` |
| amended | `table=2` | The table, with one cut for a group, to which newcomers are added |
| amended, capped | `table=3` | The same under the second term: the largest set is free after 60 s, and every convoy after 360 s |
| no places | `near=0,drivers=0,still=0,bound=27` | Hold all but the largest while a quarter of the cut is missing, however far away, with the chosen waits |
| **parts** | the code | As chosen |

Seeds from 1,000 and SUMO's six files chose the figures. The stories below are from 2,000, and chose nothing. Each counts only if it is one group when all are heard.

| stories with a false group (false convoys) | none | table | amended | amended, capped | no places | **parts** |
|---|---|---|---|---|---|---|
| 80 crowds, 3 to 100% out for up to 14 minutes | 46 (94) | 4 (1) | 4 (1) | 34 (24) | 25 (26) | 22 (8) |
| 120 columns and queues on winding roads | 68 (191) | 9 (15) | 9 (16) | 61 (106) | 40 (74) | 33 (50) |
| 40 fast columns on a bend, most out | 30 (72) | 0 | 0 | 28 (31) | 16 (16) | 16 (20) |
| 40 single files that stop one by one | 39 (375) | 0 | 0 | 38 (228) | 39 (371) | 37 (213) |
| 60 convoys of 15 to 50 | 24 (36) | 0 | 0 | 17 (22) | 24 (35) | 15 (17) |
| 20 files of large pieces | 18 (20) | 0 | 0 | 7 (10) | 11 (9) | 9 (5) |
| 20 standing crowds that fade | 15 | 2 | 3 | 14 | 13 | 11 |

| true convoys later than with all heard: by over 30 s; 90 s; 200 s | none | table | amended | amended, capped | no places | **parts** |
|---|---|---|---|---|---|---|
| 60 fives that leave a crowd | 0; 0; 0 | 5; 1; 0 | 5; 1; 0 | 1; 0; 0 | 9; 6; 1 | 3; 0; 0 |
| 60 fives that turn off a winding road | 1; 0; 0 | 6; 0; 0 | 5; 0; 0 | 2; 0; 0 | 39; 33; 6 | 8; 0; 0 |
| 121 packs, 20 to 45 a yard | 6; 2; 0 | 58; 3; 0 | 56; 3; 0 | 17; 2; 0 | 22; 4; 0 | 16; 2; 0 |
| a convoy after a break; two packs of 26 | | 700 s; 920 s late | not run | not run | not run | 0 s; 0 s |

| SUMO's true groups that 0.6.1 finds: lost; later | table | amended | amended, capped | no places | **parts** |
|---|---|---|---|---|---|
| 582, as it is | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| 537, with a fifth out for 4 minutes in 12 | 0; 1 | 0; 1 | 0; 0 | 1; 3 | 2; 2 |
| 473, with half out | 2; 2 | 2; 3 | 1; 1 | 2; 2 | 2; 3 |

SUMO's false convoys are 9, 9 to 12 and 11 to 13 under every design. The four groups that *parts* loses were not traced. Those that earlier steps lost were splinters of a gridlock, within 300 m of it.

**The second term is what costs false groups, and not the mechanism.** The table owed its zeros to holding for 18 minutes. Under the caps it is worse than *parts* in most rows, though its trial is rougher: it frees the largest set even inside a crowd.
*No places* keeps a convoy waiting after it has plainly left, and breaks the 200 s. Of those three, *parts* has the fewest false convoys in all but one row.

The amended table would also keep a place for each member, and search for 16 witnesses for each piece. A cut that is amended for ever depends on fixes of any age, which `verify` cannot follow.
It and *no places* were not built in the cluster, so their time and memory are not measured. The table took 815 lines in the cluster and the reference, and *parts* takes 653, with what reads the old cuts.

## Wrong guesses

| guess | what showed it |
|---|---|
| Any missing fellow may explain a piece that is near | SUMO lost 11 of 582 with no outage, since trips end in a gridlock. A twentieth lost 7, and a sixth 2. Hence the quarter, and the fiftieth of drivers |
| The largest set is always free | Every thinned jam then turned into one convoy: 41 of 120 winding roads, against 23 once a part of over 50 counted as the crowd itself, with that step's other changes |
| One wait of 360 s will do | 11 of 130 packs were over 200 s late. A jam's outage of 240 s needs about 23 slices, so a crowd gets 27, and a smaller part 18 |
| An outage is over when all are heard | The pieces stay sets of their own for 18 more slices: 55 of 120 roads, against 23 |
| Returners explain a piece wherever they are | 2 of 30 fives that left after an outage were 10 to 20 s late. They now count only in its cluster, or in none |
| A wait may end whenever it is up | Pieces that had just rejoined their convoy were let go: 31 of 34 second convoys, against 16 |
| Away from all, a piece should wait 180 s too | 2 fewer of 80 crowds gave a false group, and 11 of 60 true fives were over 90 s late |

**Where the rule bends the second term.** A group's largest piece does wait in two cases: for the first 60 s of a large outage, and while its part has over 50.
A column that stops at once needs the first, and a jam that loses half its trackers the second. A set that stands near its fellows waits for up to 18 minutes, and so does one that creeps at under 2 m/s.

## Cost

A share is 24 bytes in a sorted vector. It is not in a node's reservation, though the node's own limit counts it. A reducer sorts a cut's fellows once, and finds the parts with the kernel that finds clusters.
A cut still writes a notice for each member, so a busy port logs about 20 bytes a vehicle in each slice.

Three nodes of two cores ran on a real clock. The machine's load was 130 to 400, and the port of 40,000 and the crowd had three cores in all.

| | `dd199e02` | the slowest alert | the largest node | `verify --no-routes` |
|---|---|---|---|---|
| a port of 40,000, with arrivals and an outage | 95 s a slice, at four times the speed | 0.6 s | 160 MiB | 115 events |
| a crowd of 200,000, four in five silent | 71 s | 0.3 s | 246 MiB | 15 events |
| ten times that port, with its outage after 290 s | not run | 1.2 s | 434 MiB | 86 events |
| 1.5M in depots, three in five silent, on nodes of 1,024 MiB | 1,675 MiB, and rows refused | 1.2 s | 985 MiB | 99,892 events, in the run before |
| the port of 40,000 with no outage, for 22 minutes at four times the speed | 1,878 MiB of 512 | 0.2 s | 168 MiB | 109 events |

No row was refused. The depots first reached 1,062 MiB, until a reducer stopped copying the members of groups that linger. Each figure is of one run.
The large port's log has four attempts that were given up, which were not traced. The depots go on as `stationary` groups of about 40 until their trackers are back, as in 0.6.1.

The fault scenario `busy-port` takes 93 s, and its slowest alert 0.4 s. The earlier rule fails it, with 33 s and a backlog that lasts. With a port of 20,000 it passed, at 3 s.

## The upgrade

An old share holds nothing back, so `verify` needs no old rule. It still keeps its vehicle's slot for as long as it did, since log entries name slots. It also keeps its vehicle from being quiet, so that a held piece starts in the next slice.

A stop can fall between a slice's publication and its commit. The new build then runs that slice again, and other events would restart all groups under new IDs ([N1023](bugs/N1023-an-upgrade-in-an-outage-would-restart-all-groups.md)).
So the reducers are told which groups the published events start or change, and hold back the rest.

A cut's tag is a hash of its group's ID, with no secret. Two IDs with one hash would share a cut in the cluster, and not in the reference.
