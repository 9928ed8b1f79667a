# What a webhook is sent must not depend on its lag

An endpoint is a cursor into the feed, and judges each slice when it gets there. In 0.4.0 it judged by the present:
today's tags and outlines, and each alert's latest assessment. Testers lost alerts that way through an outage, a
restart and a rename ([F20](bugs/F20-outage-loses-silences.md), [F22](bugs/F22-rename-drops-alerts.md),
[F23](bugs/F23-judged-by-later-tags.md), [F24](bugs/F24-slice-judged-twice.md)).

| design | verdict |
|---|---|
| judge at once, and queue the messages | Right by construction, but a dead endpoint would cost space, every body would go through the control log, and a replay would still need a past. Not built. |
| keep the past of all tags | One import can change five million. Not built. |
| **triage records a ruling with each assessment** | Chosen. It already looks once for everybody, and records only what concerns an alert. |

A ruling has the alert's tags, its zones, and whether it is muted. A change of ruling makes a new assessment, so the
ledger names every slice in which a held event can be let go. An endpoint that is behind needs no old positions for that.

Filters go by zones' former outlines, and not by the names in a ruling, since those would not follow a rename.

Triage assesses a slice twice: the new and closed alerts at once, and the rest later. An endpoint judges the slice's
events by the first assessment even when it has both, so that a late one does as a live one did.

An assessment can also be entered after a live endpoint has passed its slice. So each entry names the last slice that any endpoint had passed,
and all take it in the next ([F254](bugs/F254-late-endpoint-differs-after-a-failover.md)).

## What still depends on time

No alert waits for triage. A live endpoint whose assessment is over 250 ms late goes by today's tags and a priority of 0.
What it holds for that reason it releases when the assessment comes, with the same ID and with `released` added. While triage is stopped, an endpoint goes by an alert's last ruling for up to 18 slices.
