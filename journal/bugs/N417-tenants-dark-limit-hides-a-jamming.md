# N417: a tenant's short `dark_s_max` hides a breach of the service's limit

State: fixed

**Found by** an independent tester (a model). Release 0.6.0 raised it.

**How it showed.** A tracker reported every 90 s. The service allowed 300 s, and the tenant 60. One `dark` opened at once and never ended, so a later jamming raised nothing.

**Cause.** A lone fix ends no `dark`, and by the shortest limit every fix was lone.

**Fix.** When a later gap breaks the service's limit or default, and the gap before it kept that, the old alert ends and a new one begins (`Contact::outgrows`). Nothing more is stored.

**Test.** `a_tenants_short_limit_hides_no_breach_of_the_services`, which failed before.

**Cost.** The sides still share one alert, which names the shorter limit. One gap or stop that breaks both limits is raised once, at the shorter.

**Not built.** Judging lone fixes by the service's limit, which would raise and end an alert in every gap of such a tracker.
