# How near the fault scenarios come to their limits

A scenario that passes at 95% of a limit fails some later run. So each report gives its worst value beside each limit, and a run ends with the five nearest.
