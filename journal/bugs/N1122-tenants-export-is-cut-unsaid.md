# N1122: retention cuts a tenant's export with no word

State: fixed. Found by an independent tester (a model).

**How it showed.** `convoy export --from T` with a tenant's token gave 173 of 362 saved positions, exit 0, and no notice.

**Cause.** The command learnt of the cut from `/v1/status`, which tenants may not read, and dropped that error.

**Fix.** The export's own answer has the header `Convoy-Retained-From`, which also saves a request. A node without a coordinator goes by what it last heard, and says nothing if it has never heard.

**Test.** `a_tenants_export_says_if_retention_has_cut_into_its_window`, in `api/tests/http/tenants.rs`.
