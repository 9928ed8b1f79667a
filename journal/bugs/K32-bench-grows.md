# K32: `bench` grows by gigabytes with 20,000 single fixes a second

State: open

**Found by** the developers (models), while [measuring admission](../admission.md#what-is-left).

**How it showed.** With 10,000 TLS connections and 20,000 requests in flight, `bench` saved almost nothing and grew to 15 GB.

**Cause.** Inferred, and not profiled: the first handshakes make connections look silent, and the probes and repeats that follow feed on themselves.

**Fix.** None has been tried, for lack of time.

**Expected failure.** `tests/known-bugs/stress/K32-bench-grows.py` stops `bench` at 1.5 GiB. It does not show the 15 GB. Its first version waited for 3 GiB, and `bench`
reached only 2.3 GiB in 100 s, having used up its 20,000 open files. It had saved 2,068 of 1.4 million fixes. So we lowered the limit, which it then passed in 32 s.
A twentieth of the load takes 151 MiB. The script does not tell runaway growth from a high cost for each request.
