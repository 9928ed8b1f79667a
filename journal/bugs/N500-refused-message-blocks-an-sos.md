# N500: a receiver that refuses one message gets no later SOS

State: fixed. See [alarm-lane](../alarm-lane.md). Its test is `tests/known-bugs/cluster/fixed/N500-*.py`.
