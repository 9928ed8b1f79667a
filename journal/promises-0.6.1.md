# The last check of the promises for 0.6.1

An independent tester (a model) ran `acbf297e` under load, with about 250 faults and overload in 17 runs. It recorded what clients sent and got back, and checked that with a checker of its own.
No saved position was lost. It found [N435](bugs/N435-fifty-title-lines.md), which is fixed, and [N436](bugs/N436-heir-is-silent-about-a-returned-original.md).

**It did not reach every promise,** and of many it tried only the main clause.

| checked | not checked |
|---|---|
| saving, refusals, ingest and file formats, events and their readers, webhooks, access, backups and takeovers, upgrades from 0.5.0 and 0.6.0 | the upgrade from 0.3.0, systemd, the image and Kubernetes, the figures of speed and scale, the console in a browser, retention, five copies, zones, and the accuracy of detection |

Two other testers tried `43f66845`, before the last fixes, in about 28 runs. Those had wrong clocks, full, slow, old and lost disks, retention, five copies and restores. Neither saw a saved position lost.

Testers were still finding new bugs at the end, in plans, restores and a failing object store. More of that kind are likely.
