# N71: a truck in a zone of risk enters its forbidden zone without an alert

State: fixed

**Found by** an independent tester (a model).

**How it showed.** With the district's `entry` resolved, the scrapyard in it raised nothing.

**Cause.** A vehicle could have one open `entry`, whatever the zone.

**Fix.** Each zone that it is in is remembered with its alert. A further zone raises another, and each ends with its own zones. Those entered in one slice share an alert, which names them all.

**Test.** `a_forbidden_zone_within_a_zone_of_risk_has_its_own_alert`, in `triage/tests/guard`. It was seen to fail on 0.6.0's rules.

**Cost.** A drive through adjoining zones of risk raises one alert for each.
