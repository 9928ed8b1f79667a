# N357: a list passes for an order's fields

State: fixed

**Found by** the random requests of `scripts/check-api`.

**How it showed.** `{"take_over": []}` was obeyed. Once that was mended, `PUT /v1/priorities` took `[]`.

**Cause.** Reading from text, `serde_json` takes a list for a variant's fields, in their order.

**Fix.** The order is read from a parsed value, which must have an object there. Every other JSON body must be an object if it is a struct. Structs nested in those are not checked.

**Test.** `a_list_does_not_pass_for_an_orders_fields` and `a_list_does_not_pass_for_a_bodys_fields`, in `api/tests/http/dispatch.rs`. They send the requests that failed.

**Cost.** Of a key that is given twice in an order, the last counts.
