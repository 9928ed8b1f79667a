# N410: a tenant's long limits switch off the service's `stop` and `dark`

State: fixed

**Found by** an independent tester (a model). Release 0.6.0 has it too.

**How it showed.** The service watched a tenant's trucks, and the tenant gave them limits of a week. One stood for 18 minutes in a lonely place, and one went dark there. Nothing was raised.

**Cause.** Any plan's limit took the default's place, whoever had saved it. N310 had covered only corridors and escorts.

**Fix.** If the service guards a truck and has set no limit, the default is judged beside the tenant's limit, and the graver finding counts (`Scene::by_limits`).

**Test.** `a_tenants_longer_limits_leave_the_services_guard_as_it_is`, which failed before.

**Cost.** A watched truck's long rest in a lonely place is raised though its tenant allows it. The service can allow it with a limit of its own. Both limits still share one alert.
