# N1178: a search of old alerts asks the store for each minute

State: open. No fix has been tried. Found by an independent tester (a model).

**How it shows.** It makes 130 to 220 requests for each hour, one after another. At 25 ms a request, a month would take over an hour. No promise covers that.

**Cause,** as read. Events have no index. The counts suggest that each small file within an object is fetched alone.

**Test.** [`stress/N1178-old-search-asks-the-store-for-each-minute.py`](../../tests/known-bugs/stress/N1178-old-search-asks-the-store-for-each-minute.py), which is run by hand.
