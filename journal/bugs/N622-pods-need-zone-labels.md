# N622: the chart's pods stay Pending without zone labels

State: fixed. The spread over zones is now a preference. Status says if the loss of one zone would stop a log. `tests/kubernetes/check.py` places a pod without labels.

**Found by** an independent tester (a model), with the scheduler of Kubernetes 1.34.

**How it shows.** On machines without zone labels, no pod is placed. With a tainted machine alone in a fourth zone, three of six are not.

**Cause.** `templates/nodes.yaml` has `DoNotSchedule`, and no `nodeTaintsPolicy: Honor`.
