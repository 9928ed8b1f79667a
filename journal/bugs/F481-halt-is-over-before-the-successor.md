# F481: a short halt is lost if its trucks drive on before a new coordinator looks

State: open

**Found by** a developer (a model), who ran a tester's random stories with and without faults, on a fast clock.

**How it showed.** Five trucks left a yard, stood alone for two minutes, and drove back. Without faults that was a gathering. With the coordinator killed during the halt it was not, in 1 of 70 stories.
Another story of that run suggests that triage paused for about 70 s of the cluster's time. A test with such a pause loses the halt too.

**Cause.** A group that lives on is judged only by its latest fixes. One that has ended is judged by its past, but this one had not.

**Fix.** None has been tried. A successor would have to read the archive for each inherited wait that ran out meanwhile, and raise an alert that is dated back.

**Test.** The expected failure is `a_halt_from_which_trucks_drive_on_before_there_is_a_coordinator_is_raised`, in `dispatch/src/triage/tests.rs`.
