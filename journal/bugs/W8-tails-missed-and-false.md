# W8: 8% of eight-turn tails are missed, and 1.7% of innocents raised

State: partly fixed. What is left is [a measured rate](../rates-on-one-page.md), whose test has replaced the expected failure.

**Found by** triage's corpus.

**How it showed.** In its scores, which the manual states.

**Cause.** That of [N69](N69-tails-on-other-streets.md). Most of the missed tails had parked in the truck's yard, and so needed ten turns.

**Fix.** [Ways are compared](../tails-by-their-way.md), and one that has followed a truck into a yard through three turns is no companion. Now 6.3% are missed and 1.1% raised.

**Test.** `tails_are_found_and_fellow_travellers_are_not`, in `triage/tests/corpus`, prints the scores. It passed before too.

**Cost.** That of N69.

**Left.** A tail that sets off from the truck's own yard sends the same fixes as a colleague with the same customer, so no fix is possible for it. `open_W8_*`, in `triage/tests/guard`, shows it. How slowly large fleets learn places has not changed.
