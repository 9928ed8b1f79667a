# N501: a restarted MQTT bridge can take a new press for a repeat

State: fixed. See [repeated-alarms](../repeated-alarms.md#mqtt-across-restarts), which does not follow the fix below. Found by reading the fix of [N161](N161-stuck-clock-hides-a-second-sos.md).

**What it takes.** A tracker sends the same bytes for each press, the bridge has restarted between two of them, and the broker gives both the same packet number.
The second is then entered as a repeat, and pages nobody. Mosquitto counts to 65,535, and from 1 again in a new session.

**Cause.** A message's delivery ID rests on its number, so that the broker's redelivery after a restart has the same one. How often a number has been used is known only in memory.

**Fix.** Keep those counts in the spool's folder. A bridge with `--no-spool` would have to choose between this and paging twice.
