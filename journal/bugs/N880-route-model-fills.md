# N880: the default route model is too small for the fleets that a cluster takes

State: open. No fix has been tried. Found by independent testers (models).

**How it shows.** In a study at an eightieth of 2 million vehicles, one run each, it found 91% of odd trips after three hours and 74% after a day, against 97% with twice the memory. [Larger fleets](../../docs/routes.md#large-fleets) fare worse, and more machines do not help.

**Cause,** as read. Every node holds the whole model, within `route_memory_mib`. A full one [gives up whole districts](../testing-the-second-pipeline.md), which status counts in `routes.districts_given_up`.

**Test.** None yet.
