# N77: `nearby` misses a van beside a truck that seldom reports

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** A van stood 15 m from a truck with a fix every two minutes, and was not among its contacts.

**Cause.** The truck's place is known only at the instants of its fixes, and the search stepped through the van's seconds.

**Fix.** Each leg is also looked at at the times of the centre's own fixes. Such a contact has its first and last time, but no time together.

**Test.** `a_centre_that_seldom_reports_has_contacts_at_its_own_fixes`, in `core/src/nearby.rs`, seen to fail. The script passes.

**Cost.** At most two more distances for each second of a leg.
