# N1106: in a flood of alarms, an SOS from an unset clock is refused for good

State: fixed. Found by an independent tester (a model).

**How it showed.** Beside 2,000 first presses, one that was dated 2000-01-01 got `too_old`, and was never stored. Alone, it pages.

**Cause.** Past a token's rate, a row is judged without its alarm, and only the verdicts that store it became `deferred`. Without its alarm, such a row is merely too old.

**Fix.** Every row whose alarm was held back is deferred. The reason that it is given no longer claims that its slice has closed.

**Test.** `a_flood_gives_no_final_refusal_to_an_sos_from_an_unset_clock`.
