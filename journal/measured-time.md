# Measured time

## The problem

[The earlier rules](clocks.md#when-most-clocks-jump) believed any step of under a minute, and any stop of under a week. So three nodes that restarted an hour fast answered
`late` for an hour ([K16](bugs/K16-fast-clocks-close-slices.md)), and twelve steps of 50 s did so for nine minutes. Both are thresholds on a guess, and no value makes them safe.

## What may move the time ahead

The options were weighed by argument, but for the first, which was built and broken.

| option | fault |
|---|---|
| the fleet's positions as witnesses | one odd tracker defeats it, or holds the cluster for ever |
| smaller thresholds | steps still add up, and every stop of a minute needs the operator |
| always wait for a synchronised kernel, as Kudu does | no laptop or bare virtual machine starts, though its stop can be measured |
| ask a time server ourselves | a new dependency on the network, and a second opinion beside the host's |
| **measure with the boot clock, and ask for evidence only where that fails** | after all machines boot, hosts without a time service need an order or an option |

Each node keeps an *anchor*: the real time less its boot clock. It notes that with the boot ID, and writes it again only when it has moved by half a second. One machine that has not booted measures
a stop for all. That machine cannot push the time ahead, since the time is never past the majority's clocks.

Clocks are followed up to 2 s beyond the anchor, which moves towards them by 0.1% of the time that passes. Three details came from trying to break that on paper:

- A limit of "0.1% since the last evidence" would grow to nine hours in a quiet year. So the anchor tracks the clocks, and unused allowance lapses.
- Approaching clocks that are 40 days ahead would close slices 86 s earlier each day, for nothing. Only those within a minute are approached.
- Nodes take the furthest anchor of their peers. Rounding can gain a millisecond each time, five times a second, which is five times the allowed drift. So it must be 10 ms further.

Evidence is asked for only while the clocks are not followed, so a healthy cluster makes no further call. Even evidence moves the time by a week at most: time servers have been wrong by 19 years,
and a restored backup should stand still until the operator has looked.

## What the kernel says

Checked against the sources of Linux, systemd and chrony. We had meant to test `STA_UNSYNC` and an error under 1 s, and both were wrong.

| fact | so |
|---|---|
| chrony clears `STA_UNSYNC` only with `rtcsync`, and `timedatectl` ignores the flag for that reason | only `maxerror` counts |
| `maxerror` grows by 0.5 ms a second between polls, and timesyncd's are up to 2,048 s apart | the limit is 2 s |
| `ntp_clear`, which runs when the clock is set, makes `maxerror` 16 s | a clock that was set by hand is no evidence |
| `adjtimex` returns the time too | the word counts only for that time, so a step just after the call gains nothing |
| `ProtectClock=` filters `@clock`, which holds `adjtimex` and `clock_adjtime` whatever their arguments | the unit allows these two. With no capability they cannot set the clock |
| a time namespace shifts the boot clock under the same boot ID | its offsets are part of the boot's name |

Not tried: a real time service, systemd or macOS. The kernel at hand said "unsynchronised", so the other answer was played by a preloaded library.
On systems other than Linux a node has no boot ID and no evidence, so it trusts its clock at each start, as before.

## Two tests with the same input

K16's script restarts the processes with clocks an hour ahead, and wants them held. The fault scenario `hours-down` did just that, and wants them followed. Only the story differed: there the power had been cut.
So the fault tests' library now gives a node a new boot ID after a loss of power. The scenario is unchanged.

## Stamps

Mutes, actions and the log's entries were dated by the node that took the request, in one of four ways, each added for a bug (F202, F277, F341, F430). Nodes differ by up to a second.

| option | fault |
|---|---|
| the leader dates each entry as it applies it | the time is inside values that the log does not read, and a mute's end is worked out from it |
| the leader remembers its last stamp | the next leader does not |
| **the leader logs each stamp before it gives it** | one more commit for each change and each export |

Two changes that race may still be committed in the other order than their stamps.

"Never goes back" has one exception. An export from a restored backup must be logged while the clocks are doubted, and [F342](bugs/F341-more-on-doubted-clocks.md) wants it under the clocks' date, not the backup's.
It gets what a majority of clocks show, but that is not logged as a stamp. Otherwise clocks that were wrongly 40 days ahead would date every mute for 40 days.

## Clocks that step back

A tester (a model) set all three clocks back by an hour under load. The cluster followed them, and refused every good position for good, as `ahead`.
Such a position now gets `retry` while the clocks are before the latest published close, which is also when status says that they are wrong.

Going by the measured time instead would cover smaller steps for longer. But a cluster that was founded on fast clocks keeps that measure after they are corrected,
so a sender in the wrong time zone would be told to retry until its wrong times were saved.
