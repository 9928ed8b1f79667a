# F140: of four trucks that are hijacked a minute apart, one or two raise nothing

State: open

**Found by** an independent tester (a model), who tried to break the fix of F30.

**How it showed.** Four trucks leave 60 s apart, go 7 km off every known road, and stand together. On five seeds of five, one or two have no event. At 15 s apart all do. 0.4.0 misses them too.

**Cause,** not traced. The first truck's way is probably taken for a closure's diversion, and the first halts are learned as a precedent two minutes after their alerts, while those trucks still stand there.

**Not tried, for lack of time.** A halt could excuse others only once it has ended.

**Test.** The expected failure `tests/known-bugs/routes/hijacked-trucks-a-minute-apart.py`.
