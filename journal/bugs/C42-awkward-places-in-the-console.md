# C42: awkward places in the console

State: open

**Found by** a model that tested the console of 0.6.1 in a browser. None of these gives a wrong answer. No fix has been tried, and they have no tests.

- "Who was near" ranks parked neighbours above a follower, and defaults to 100 m beside an alert of a tail at 300 m. Its Replay can show only two minutes of a contact.
- Every guard alert's timeline begins "Guarded load detected".
- The live map stops following a truck after a short silence. On a phone, Map and Show track change a map that is off the screen. By keyboard, Back loses the row.
- Long zone names and mutes' reasons are cut with no tooltip. With 100 zones, Mutes lie 4,000 px down. A self-crossing outline is saved.
- The Log lacks a webhook's new filter, and a tenant's refused attempt to end a watch. With two nodes down, the page does not say that the key folder's token still works.
- "Who was near" loses its search on Back. A webhook's secret is shown once, and can be off the screen. By keyboard, opening an alert drops the focus.
- Some errors are the API's own words, such as "Error: unavailable". "Connection lost" came after 8 s, where the manual says 4.
