# L11: a second `admin set` erases the first

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** After the clocks stepped back by 5 s, setting `group_size` undid the `radius_m` that had just been confirmed.

**Cause.** The second order got an earlier slice, and an order replaced all later changes. It did the same to one that was scheduled on purpose.

**Fix.** An order without a slice keeps later changes, and sets its values in them too. So no clock decides what survives.

**Test.** `a_setting_that_is_due_later_is_kept_by_an_order_without_a_slice`, in `node/tests/simulation/orders.rs`, seen to fail. Two simulations of the step itself did not show the fault, and were dropped. The script passes.

**Cost.** To withdraw a scheduled change, an order must now name its setting, or a slice.
