# N854: an SOS that a mute had hidden waited behind any flood

State: fixed; see [the alarm lane](../alarm-lane.md#what-comes-to-light-later).

**Steps.** Mute a truck's `sos`, and press it. Let another token send 5,600 presses to a webhook that takes 30 ms for each. End the mute, or send an alarm that it does not name.
The SOS came only behind the whole flood, against `SosTime`.

**Cause.** Only new presses had queues. All other entries went by the lane's last cursor, which passes no press that is still unread.

**Tests.** `webhooks/lane/tests/floods.rs`, and [a script](../../tests/known-bugs/cluster/fixed/N854-released-sos-waits-in-a-flood.py).
