# N357: a list passes for an order's fields

State: fixed

**Found by** the random requests of `scripts/check-api`.

**How it showed.** `{"take_over": []}` was obeyed.

**Cause.** Reading from text, `serde_json` takes a list for a variant's fields, in their order.

**Fix.** The order is read from a parsed value, which must have an object there. Other bodies have not been searched for the same.

**Test.** `a_list_does_not_pass_for_an_orders_fields`, in `api/tests/http/dispatch.rs`. It sends the request that failed.

**Cost.** Of a key that is given twice in an order, the last counts.
