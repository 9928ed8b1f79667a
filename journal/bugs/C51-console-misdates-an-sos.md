# C51: the console misdates an SOS, and shows it late or indistinctly

State: open. No fix has been tried. Found by an independent tester (a model), in Chromium.

**How it shows.** These are C51 to C54.

- **C51.** An SOS at (0, 0) comes eight minutes after the last fix. The timeline has the press's time, but the map, the CSV and the GeoJSON have the last fix's. The vehicle's CSV has no SOS.
- **C52.** An SOS in a late backlog reads "Open for 2 h 50 min" as it arrives. Its replay and its CSV show the present, and not the press. So does the export of a corridor alert that is over 30 minutes old.
- **C53.** An SOS takes 5 s to show while the pointer moves over the list, and 4.5 s when the console's node hangs.
- **C54.** Its row says "Tracker alarm" with a grey 40, a later `jamming` takes its headline, and its timeline says "Guarded load detected".

**Test.** [`open/C51-export-misdates-an-sos-without-a-position.py`](../../tests/known-bugs/open/C51-export-misdates-an-sos-without-a-position.py), an expected failure for C51. The others have none yet.
