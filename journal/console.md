# A console that fifty people can keep open

## The problem

At peak there are about 47,000 standing groups, 2,000 alerts and 9,500 events a slice. The nodes have
two cores each, and their first duty is to close slices.

## Who holds the list

Sending each browser the groups and the event stream would have reused the existing API, but costs
every console 9,500 events a slice and a roster at each reconnect. That was not built. Instead each
node derives one index, the board, from the last hour of the feed, and filters and pages it. A console
holds one long poll, and fetches 50 rows and a bounded map when that says something has changed. Most
of its requests therefore come just *after* a slice is published, the quietest moment of the cycle.
All work on the board takes turns on one thread of low priority.

Acknowledgements are one numbered log rather than a record for each incident. The store cannot say
what has changed, so a record each would mean reading them all every second; with a log, a node asks
for what follows its last. [Ledgers](ledgers.md) has how it is kept.

## Measurements

Three nodes with `--cores 2` on one shared 32-core machine, a build without LTO, `sim --preset peak`
at 250,000 points a second, and `examples/consoles.rs` with 50 consoles. Each row is 60 s, so six
slices. Cores are for all three nodes together.

| consoles | load average | cores | of them, HTTP threads | close to alert, ms | list, median ms |
|---|---|---|---|---|---|
| 0 | 47 | 1.59 | 0.08 | 148 to 330 | |
| 50, from cold | 45 | 2.09 | 0.28 | 157 to 525 | 20 |
| 50 | 34 | 1.95 | 0.23 | 158 to 420 | 15 |

Fifty consoles cost about 0.4 cores in all. The median slice did not move (about 240 ms in each row),
but in both runs with consoles the slowest was the first, which follows fifty first requests at once.
Six slices on a busy machine cannot settle whether the worst case moves; that needs machines of their
own. A map took 160 to 190 ms at the median, and a replay 50 to 70 ms.

An earlier series ran while other work held the load average at 150 to 235. In its first minute with
consoles the coordinator changed several times and alerts were up to 23 s late. The load rose from 43
to 155 in the same minute, and the next two minutes gave 0.5 to 1.1 s without consoles and 0.6 to
1.8 s with them, so starvation is the likely cause. It was not proved.

That series' profile put about 6% of all CPU in walking the board, once for each request, so a page is
now made once for all who ask for it. The gain is smaller than that suggested: HTTP threads went from
about 0.30 cores to 0.23 to 0.28. Maps still walk the board, since every view differs.

## Outliving the node

A page comes from one node, which may die. Redirecting the browser to another would lose the token,
the half-written note and the permission to play sound, all of which belong to an origin. So the page
stays and calls another node, and nodes accept cross-origin requests from the URLs in the cluster's
status, and no others. In the browser test, it takes 2 to 3 s from killing the coordinator that served
the page until the acknowledgement shows.

## A map library, or our own canvas

| | size, gzipped | against it |
|---|---|---|
| our canvas and tiles | 320 lines | It had no pinch and no dragging of corners. |
| Leaflet 1.9.4 | 43 kB | It assigns `innerHTML` in ten places, which the page's Trusted Types policy forbids. Our 12,000 dots and our labels would still need a layer of our own. |
| MapLibre GL 6.24 | 423 kB | It needs WebGL and a worker, and so a wider policy. Its strength is vector tiles, and the console must work with no tiles at all. |

These are from reading the packages; neither was tried in the page. Pinching and dragging took about 25
lines, so the canvas stays.

## What the screenshots changed

- On a phone the last tabs were off the screen, and the legend hid a third of the map.
- A stopped convoy was "Stopped convoy" in the list and "Convoy" on the map.
- The rows' buttons crowded the members' line, which was cut off in the middle of an ID.
- A live replay let its vehicles reach the very edge before it zoomed out.
- At peak the map marked 600 of 2,245 alerts without saying so.
- While a node built its board, the list was blank, with no word of why.

A second look, at every page at 390, 820 and 1,366 px with every sort of alert open, found more:

- A silence that was open for 40 minutes showed an empty map, since an old incident opened at its latest half hour.
- The map called a gathering and a creeping group "Standing group", and drew a silence with another symbol than the legend's.
- Labels ran off the map's right edge or under its buttons, and tracks struck through them.
- On a phone, the table of nodes lost two columns, and a webhook's URL was ten characters wide.
- The rows of a search kept the age that they had when they were found, and the log showed priorities as JSON.

The stale banner met a real stall in the first run at peak, and named the stage that was stuck.

## Still weak

Generated peak traffic keeps about 2,000 convoys unacknowledged, far more than the 40 that are
planted. Folding away standing groups is not enough there: dispatchers need zones and mutes, and the
list would gain from a ranking better than "newest first".
