# N357: a list passes for an order's fields

State: fixed

**Found by** the random requests of `scripts/check-api`.

**How it showed.** `{"take_over": []}` was obeyed. Once that was mended, `PUT /v1/priorities` took `[]`. Once the top of every body was checked,
a list still passed for a webhook's filter, an action, a destination, a row of tags and a zone's geometry.
A sweep that swapped each part of valid bodies for other shapes then found that `{"trust_clock": null}` was obeyed.

**Cause.** `serde_json` takes a list for the fields of a struct or variant, in their order, and such an object for a variant without fields.

**Fix.** `api/src/named_fields.rs` wraps the deserializer at every depth, and gives a struct only an object, and a variant without fields only a string. All JSON bodies but those of positions go through it,
and so do the files of zones, plans and priorities. No wrapper can see into a tagged enum, which serde buffers, so a zone's outline is read as a struct first.

**Test.** `a_list_does_not_pass_for_*`, in `api/tests/http/dispatch.rs`. The one for nested fields was seen to fail for each of its eight bodies.
`an_order_is_a_name_alone_*` sends the other form, and was seen to fail without the fix. So were the two for the top of a body.

**Cost.** A Polygon may no longer have a stray `geometry` that is none, which RFC 7946 forbids too.

**Dropped.** Reading an order from a parsed value, and checking only a body's top: each mended one case. A search found no library for this, only projects' own wrappers.
