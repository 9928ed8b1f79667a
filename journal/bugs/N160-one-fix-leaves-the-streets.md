# N160: one wild fix passes for a drive off all known streets

State: fixed

**Found by** `a_spike_raises_nothing`, in `routes/tests/routes/dirty.rs`, which began to fail with [N92's fix](N92-two-wild-fixes-split-convoy.md).

**How it showed.** A 30 s tracker with one fix 700 m beside the road raised a `detour`.

**Cause.** Our first guess was that the new cleaning dropped the wrong fix. It drops none there, and nor does the old: 700 m in 30 s can be driven. The legs to the fix and back counted as
776 m off the streets, and that alone made a trip odd, though the next fix was on its usual road. We did not find out why the test had passed. Its earlier trips have wild fixes at the same spot, and may have taught the model a street there.

**Fix.** Distance off the streets counts only if two real fixes are off them. A fix's heading is taken over one leg or two, as for verdicts. The first attempt still failed once the wild fix was the track's first,
since the second then has no other heading. So those two may have any heading. It holds from cluster version 4.

`evaluate corpus` gives the same scores as before.

**Test.** That test, unchanged. [N94](N94-spike-raises-route-alert.md) is another way from one wild fix to an alert, and stays open.
