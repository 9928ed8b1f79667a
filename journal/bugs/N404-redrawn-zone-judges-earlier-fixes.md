# N404: a redrawn zone judges the minute before by its new outline

State: open

**Found by** an independent tester (a model). Release 0.6.0 does the same.

**How it showed.** A truck crossed a forbidden zone, which was moved 15 s later to where another had driven. Only the second raised `entry`. By the code, `exit` and edits of `risk_zones` are alike.

**Cause.** A fix is judged 45 to 55 s after its time, and `Scene::holds` asks for the outline at that close. The former outline of a zone that only a present plan names is not kept.

**Fix.** None has been built. Left to try: ask by the fix's time, and keep those outlines. We read the code for that, and found two things that it must also mend.

- All former outlines share one bound. Redrawing plans' zones would push out the muted ones, which brings back the alerts that they silenced.
- A new zone has no time of birth, so it would still judge earlier fixes.

**Expected failure.** `tests/known-bugs/open/N404-redrawn-zone-judges-earlier-fixes.py`.
