# `alerts.voided` comes first, in both lanes

## The problem

After a restore, a receiver is told to close what another cluster has told it since the backup. That notice went by the feed's lane, and the open alarms by their own, in a race
([N1140](bugs/N1140-alerts-voided-closes-a-live-sos.md)). The manual's rule can be read in two ways. A lenient receiver goes by an alert's latest start, and a strict one by any. Both must end up with what the cluster has open.

## Options

Only the last was built. The others fell to a story on paper.

| option | why not |
|---|---|
| Give the notice the present timeline's prefix, and order nothing | It mends two restores, but a strict receiver still closes an SOS whose new start came first |
| Send the open alarms again after each notice | The SOS is closed for a moment, and pages twice in plain use. Each of 20,000 tenants would read the open alarms for itself |
| Hold all alarms until the notice is taken | A receiver that answers 400 to a type that it does not know would never get another SOS |
| Always void from slice 0 | It needs no knowledge of the rival, but every restore would close and reopen every alert, with whatever people have noted on it |
| **No message counts as delivered before the notice is taken** | chosen |

## How it works

- An endpoint is owed a notice while its feed cursor is before the present timeline's first slice. So nothing new is stored.
- There is one notice however many restores are ahead. It voids from the earliest, and its ID is that of the present timeline. A repeat after a failover or a replay has the same ID.
- The feed's lane does nothing until it is taken. An alarm's attempt first tries the notice. If that fails, the alarm is posted under another ID, and stays owed.
- A cluster that takes its place back voids from slice 0 ([N1141](bugs/N1141-original-takes-over-and-voids-nothing.md)).

## Results

| script, on real processes | before | after |
|---|---|---|
| one restore | 8 of 16 endpoints closed the SOS | 0 of 8 |
| two restores | 15 of 16 | 0 of 8 |
| the original takes over | wrong in 2 of 2 runs | right in 1 of 1 |
