# N300: a tracker that always writes `satellites=0` cannot be let in

State: fixed

**Found by** an independent tester (a model).

**How it showed.** `/v1/osmand` refused each position, and named `satellites_min`, which it then ignored. 0.6.0 saved them.

**Cause.** N89's fix began to heed `satellites` there. The trackers' addresses read only three of the options.

**Fix.** They read every option that one of their refusals can name: also `time_format` and `date_order`.

**Test.** `a_trackers_address_takes_the_options_that_its_refusals_name`, in `api/tests/http/ingest.rs`. The tester's script failed without the fix.

**Cost.** Such a fleet must add the option to its address, as it has to for files since 0.6.0. The changelog has that step.
