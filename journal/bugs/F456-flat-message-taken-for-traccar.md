# F456: the bridge takes any message with `device` and `position` for Traccar's

State: fixed

**Found by** an independent tester (a model), on clients: the script `F456-flat-message-taken-for-traccar.py`.

**How it showed.** A flat fix that also had texts under those keys was refused for an empty vehicle ID. Over HTTP it was saved.

**Cause.** The keys alone chose the format.

**Fix.** `bridge/src/payload.rs`. Both must hold objects, with a `uniqueId` in `device` or a `fixTime` in `position`. The first fix asked only for objects, and so still refused a flat fix that had two.
Either key is enough, so that a damaged message of Traccar's is refused, and not saved under another ID.

**Test.** `json_in_each_shape`, in the same file.
