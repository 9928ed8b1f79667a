# W5: three vans that join a watched truck hide its stop

State: fixed

**Found by** an independent tester (a model).

**How it showed.** Nothing was raised in 40 minutes. With two vans it was a `stop`.

**Cause.** Company was counted when the stop was due. The vans had also stood for five minutes by then, and so had made the place known.

**Fix.** A place is judged as the truck found it (`guard/lonely.rs`). What is known of it is noted four minutes after the arrival, before any later call can be confirmed.
When the stop is due, the shards name those that stand around it, and the archive tells which of them stood there first. `dark` is judged in the same way.

**Test.** `only_those_that_stood_there_first_are_company`, in `triage/tests/guard`. It was seen to fail on 0.6.0's rules.

**Cost.** One question to the archive for each stop in company at an unknown place. A fleet of up to 20,000 is sampled whole each minute, not by fifths. Four or more later vehicles delay the stop to 30 minutes.

**Over 15** were at first taken for a jam whenever they had come. Now they must have been crawling there as the truck arrived. The same test, with 16 vans, was seen to fail, and `a_jam_that_crawls_to_a_halt_with_a_truck_is_company` holds the other side. The first three trucks of a sudden jam are now raised after 30 minutes.

**Tried and failed.** Some honest truck is the first at every customer, and its colleagues then park within 100 m like any gang. These are the stops of 100 honest watched trucks on a cluster's first day (`a_day_of_honest_trips`):

| rule | fleet of 300, seeds 0, 21 and 22 | of 3,000 |
|---|---|---|
| 0.6.0 | 5, 6, 7 | 4, 1, 7 |
| later arrivals count for nothing | 34 | 17, 9, 15 |
| and the fleet is sampled whole | 28 | 14 |
| **and a busy place allows 30 minutes** | **3, 2, 5** | **4, 0, 6** |

With seed 0, all of the second row's trucks had stopped in the first 70 minutes, so most later runs took three hours.
A place is busy if four others have stood there, who would make a gathering with the truck, or three, of whom one had called before and has gone.
