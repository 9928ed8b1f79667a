# C58: the console gives wrong places and words, and exports omit tracks

State: open. No fix has been tried. Found by an independent tester (a model), in Chromium.

**How it shows.** These are C58 to C61.

- **C58.** A convoy that ends by silence has a "Last place" 170 to 600 m beyond its last fix, and an ended halt one 110 to 530 m past it. The replay's "Alert at" marker has the place of the slice's end and the time of its close.
- **C59.** A crowd of 120 that all fall silent says "and 39 more". Two convoys that merged are "together since" a time when they were 2 km apart. A group that has just split off has "Met before". A corridor alert is "since" a time before its plan held. Signing out says that the token was revoked.
- **C60.** A route or pace alert's CSV lacks its reason. A group's replay and CSV have 100 of its 120 tracks, and do not say so. After "Who was near", they can hold 2 of a follower's 45 minutes.
- **C61.** A retry after a lost answer logs a zone import or a webhook twice. A second press on the mute form makes a twin, which one Unmute leaves. A colleague's rename strands an open outline. A zone of four equal points is taken.

**Test.** None yet.
