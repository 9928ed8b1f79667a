# The console says only what is true

A model that tested 0.6.1 in Chromium found ten faults (C32 to C41), of which one lost saves. They had five causes. Each fix has a browser
test that was seen to fail on the 0.6.1 binary, unless this entry says otherwise.

## A confirmation was a flag, and not a claim about what was seen (C37)

The page kept "the user has agreed" as a boolean or a set of names. A 412 made it read again and retry, and the flag still held.
Delete had no guard at all, and a rename checked the outline only if it was also reshaped.

Consent is now the thing that was shown: an outline, a zone with its mutes, a plan, a webhook's URL and filter. Each retry compares
that with what is saved, under `Convoy-If-Rules`. Plans and webhooks had the same fault, and were not in the report.

A file of tags does not say how old it is, so the node cannot tell a colleague's new watch from one that is meant to end.

| option | verdict |
|---|---|
| A version in the export, as a comment or a column | Spreadsheets drop or mangle it, and programs that read the export would break |
| Compare in the page, with a fresh export | A second reader of CSV, for files of 96 MiB |
| A dry run, then a save under `Convoy-If-Rules` | Two uploads each time, and any program that saves tags meanwhile fails a large import for ever |
| `if_replaces`: the node lists what would be taken away, with a digest | Taken. A file that only adds is sent once, and only a change to those very tags asks again |

A large import is many commits. A colleague's save between two of them stops it, if it would be undone.
A watch that the file *starts* again is not asked about: it cannot be told from a new one, and hides nothing.

## A lost answer was an error like any other (C38)

A write that no node answers is now `Unanswered`, and is called unknown. The tab keeps its idempotency key, also over a reload, so the
same write is made once when its user repeats it. Any other write drops the key: a mute, an unmute and the same mute must end muted.

Not chosen: sending it again in the background, which would act minutes later when nobody expects it; and merging equal mutes on the node,
which changes the API and covers only mutes. What is left: if a colleague ends the mute between the two tries, the repeat says "Muted" and mutes nothing. The list beside it is right.

## A page kept what it had once been told (C39, C40, C41)

| fault | change |
|---|---|
| A failed search kept the rows of the one before | Rows go with their question |
| A letter in a plan's name made it another plan | The form changed record as the name was typed. That is deleted: Edit opens a plan, and its name is fixed |
| A reload changed a mute's target | The choice is a draft like the other fields |
| IDs with spaces between them were one ID | An ID may hold spaces, so the page asks |
| Rows ignored colleagues | They were renewed from four lists of 1,000, filtered by present member. `/console/summaries` gives the shown IDs, in one request for each change of the board |
| A short hole was never filled | Only pauses of over 40 s were read again. Now all that is shown is, every 30 s at most and for a tenth of the time at most |
| A failed Test was known to one tab | It is a record |
| A tick outlived its action, and a later action hid the note | The action takes the tick, and a summary has `last_note` |
| A refused tab took the token that was kept at the next address | The mark of the refusal wins |
| The banner, and "Moving" | They say what is known: late positions, and "When last seen" |
| A CRLF file's error named the line before | The reader's position is that before the `\n` which it has yet to skip. The line is counted from the bytes. Its test is a unit test, which was not run before the fix |

## Each page and export worked out facts for itself (C32, C34, C35)

An alert's times were worked out three times: by the page, the CSV and the GeoJSON. Each alarm now has its stored time, from the ledger of alarms. `raised` is
computed once, in the summary, and pages and exports show it with no arithmetic. That moves the API's `raised` from the slice's end to its close. A second field would have kept two answers to one question.

The GeoJSON listed its fields by hand, and so lacked each that the page gained. It now is the summary. The CSV's facts follow it.
A lone vehicle's motion is that of its last moment, so an ended alert has none, and an open one calls it "last seen".
Keeping the motion at the raising would have needed a new stored field, and the explanation has that speed already.

A group that split off is "together since T or earlier". Its parent's time would be better, but the parent is not on a board that
reads the group back from the feed, and two nodes would then differ.

## A guess removed evidence (C33)

[C19's fix](bugs/C19-route-alert-draws-todays-model.md) dropped each normal path within 250 m of a detour's alert, as learned since. In 5 of 68
alerts that was the route which had been left. The model keeps no ages, and draws to within 100 m, so no distance separates a parallel street from its route.
Comparing a path with the whole detour fails there too, and on paths that start at a fork. Such paths are now drawn dotted, and called doubtful.
The test checks that a path by the alert is drawn; the five cases were not run again.

## Triage began with its first user (C31)

Alerts that ended before had no speed or priority. It now runs from the start, and the record, the calls and the ingest path's
look for tenants that woke it are gone.

The cost was measured on release 0.6.1, where one tag switches triage on. Two lone nodes ran side by side, each with
`convoy sim --preset peak --vehicles 100000 --duration-s 300` and the same seed, on four cores of a machine that was busy with builds.

| seed | CPU without, s | with, s | peak memory without, MiB | with, MiB |
|---|---|---|---|---|
| 1 | 30.1 | 38.5 | 224 | 278 |
| 2 | 38.7 | 42.0 | 218 | 279 |
| 3 | 42.0 | 39.0 | 214 | 301 |

So it takes 55 to 90 MiB, and about 3 s of CPU in 300, which is within the noise of these runs. Larger fleets were not measured.

## Order and repeats (N610, N611)

**A timeline sorted by time** put a late press before the Resolve that it undid, and a press from a fast clock after the Resolve that covered it.
The first idea was to store each press's arrival. That still misorders a press that arrives just before a Resolve and reaches the board just after it.
But each action already records how many alarms it covered, and that count is what makes the alert New again. The timeline now goes by it, so the two cannot disagree, and no stored form has changed.
*Raised* stays the time of the press that came last, since that is the one which raised it. Its line says that it arrived late.

**A form that checks for a clash before it writes** met its own first try. Taking an equal saved value for one's own would need a comparison in each form, and the node fills in fields such as a plan's `from`.
So when the same input is saved again, the page first repeats the unanswered request as it was. The node knows its key if it was made. If it was not, it is made only at the version of the rules that the check saw, and otherwise the form checks afresh.

The browser tests of the timeline, a plan, a rename and a webhook failed before the change.
