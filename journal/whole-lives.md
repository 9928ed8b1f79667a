# An incident's whole life

In 0.4.0 three pieces of code said what an incident was. The list began an hour ago, a search began an hour before the hour that it
was reading, and an old link read an incident's first six hours and its last. Each guessed at what lay outside its window, and a
board forgot an alert two hours after its convoy had parked. About a dozen bugs came from the differences: F66, F68, F91, F94 and V1 to V6
in [bugs/](bugs/).

## The design

An incident is a fold over its events and assessments, and `board/verdict.rs` judges the result by the actions and the rules.

- **Nothing is guessed for long.** An incident that began before a window is `partial`. If it is an alert or has actions, it is
  *traced*: `incidents/trace.rs` feeds a board of its own with that incident's events from its birth. It is the code that follows the
  feed live, so the result is the same. One pass serves thousands, and skips the time in which none was open.
- **Nothing is forgotten.** A group that has been an alert stays one, closed, until it ends. So the board has every open incident,
  and an alert that has lapsed is never taken for one that has ended.
- **One way in.** The list's backlog, a search and a page all call `history::whole`. It hands what it finds to the board, which keeps
  what belongs there. If the board has seen a later event of an incident meanwhile, the trace reads on.
- **Live work does not wait.** A new board opens with the last hour, the assessments and the pins, which give the right state where
  triage has run. Traces run behind it. An hour that cannot be read is put aside, and no longer holds up the older ones.

A group can stand for months, so the middle of a life of over four days is skipped. An alert in that middle is still found by the
hour in which it lapsed, and the trace then resumes 48 hours before that.

## What lost

Hourly checkpoints of the board would make a new board exact at a fixed cost. They need a new stored form and a writer that never
misses an hour, and the data of 0.4.0 has none, so the trace would have been needed beside them. Carrying an incident's story in its
assessments fails in the same way for the times in which triage did not run. Neither was built.

## The cost

A search of one hour used to read two hours of the feed. It now also reads the lives of those of that hour's alerts that began earlier or
had only lapsed: for a convoy that parks overnight, the night. A board reads back the life of each old standing group that becomes an
alert. This has not been timed on a large fleet. A search or a page waits 2 s for the traces of the board's own alerts, and then
answers with the timelines that it has.

## The test

`board/tests/rebuilt.rs` makes up ten hours of groups, episodes, mutes and actions, with triage and without. Every two hours it starts
new nodes, and compares their lists, searches and pages with those of a node that has followed all along. It runs four seeds, or
`BOARD_SEEDS`; 60 passed. It found two faults in this design. A new board claimed to have every alert of its hour, but lacked the
convoys that had stopped just before. And boards differed on a convoy that was away from its zone when a mute began.

It makes up no splits, merges, concerns or fixes, and changes no tags.
