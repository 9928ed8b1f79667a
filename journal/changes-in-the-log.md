# Every change in the log, and no save lost

Testers of 0.5.0 found that somebody could blind a load and leave no trace (N17), that one of two saves of a vehicle's tags was lost
although both were confirmed (N11), and nine faults in the console (C1 to C9). None of the choices below was timed.

## The log

Entering first or afterwards, and the cut lists, have [since been replaced](one-commit-with-the-entry.md).

Destinations, past trips, settings and retention had no entry. That of tags was a count, appended after the commits, so a node that died between them left none.

| option | verdict |
|---|---|
| Log every request in a middleware | It knows neither what was replaced nor what is secret, and cannot commit with the change |
| Commit the entry with the change | Taken wherever the change is to records. The plan that reads the old value also words it, so a retry words it again |
| Enter first, and then a refusal if there is one | Taken for orders and route inputs, which are other commands of the control log. It may record a change that never happened, but never misses one |
| An entry for each vehicle | An import of five million tags would pass the ledger's 64 MiB. An entry lists 6,000 bytes, with watched vehicles first, so that an import hides no unwatching among untagged vehicles |

Retention is entered afterwards, because a full ledger or disk must not block the order that frees it.
A destination's entry does not give the one before: finding it means reading every route input, past trips included.

## Tags

There were two ways to lose a save, and the report named one.

- `Convoy-If-Rules` covered only the rules' head. Records draw their versions from one sequence, so the console now gets the greater of the two heads,
  and a write is refused only if the head that it changes is newer. A guard on both would let a long import starve the edits of zones.
- After its last commit, a save read the head again. If a colleague had saved meanwhile it started over, and so undid the later save. It now ends at its last commit.

## The console

| fault | cause | change |
|---|---|---|
| C1 | the exact ID was offered only when nothing matched | it is always offered |
| C2 | a button that did not apply was removed, and the next took its place | it is disabled in place, also in the bar for several rows |
| C3 | a refused token reloaded the page, which forgot why | a mark outlasts the reload |
| C4 | the alerts were searched once, and a track that ended in the past never grew | the first page is read again when the board changes; the track moves on if it showed the last fix |
| C5 | the length was measured while the group lingered; times were those of the slice's end | the length stays once the members are not within a chain of `radius_m`; the alert's time is the close |
| C6 | half a tag read as no tag; a draft kept two fields of seven; the form held one tag | half a tag is invalid; a draft keeps all of a form; a field for each tag |
| C7 | a list died with its page, and a repeated search shrank to 50 rows | a list remembers how it was left; a repeat shows nothing until it has as many rows |
| C8 | the browser's `required` takes spaces | every form checks for that |
| C9 | the nodes came from the last status, which a node has only if a console has asked | they come from the node's own topology |

For C2, ignoring clicks on any control that has just moved would also cover rows that slide under the pointer, but it drops deliberate clicks in silence.
Rows still rely on keeping still while the pointer moves on them. The moment at which a group stopped is not stored, so the page gives a bound.
