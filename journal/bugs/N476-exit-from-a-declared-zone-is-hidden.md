# N476: after the service's secure zone, that of a tenant's tag is not guarded

State: fixed

**Found by** an independent tester (a model). It came with the fix of N416.

**How it showed.** A truck left the service's `yard`, parked in the `mill` that its tag's plan secures, and was driven out. No second `exit` came, and the first never ended.

**Cause.** Once a truck had been in a zone of the service's other plans, the tag's zones never counted again.

**Fix.** They count again once that exit has been raised, if the truck comes to one that does not hold the place which it left. So a tag's zone still hides no exit.

**Test.** `the_secure_zone_of_a_tenants_tag_is_guarded_after_the_services_own`, seen to fail.

**Cost.** Arriving in such a zone ends the first alert, as arriving in any other secure zone does.
