# F913: The tables of AS OF positions are outside the memory budget

- State: fixed
- Test: `tests/cluster/test_past_reads.py::test_positions_of_open_cursors_are_shared_and_charged`

**Found by** a model-run test.

**Symptom.** With 3,000 tables, 45 cursors with 32 positions took 1.5 GiB, of which the budget counted 1 MiB.

**Cause.** Each position beyond a cache of 4 built a snapshot of its own, without a reservation.

**Fix.** Statements share the snapshot of a position for as long as one uses it. The first one's user is
charged its estimated size.

**Rejected.** Charging each statement would refuse concurrent lookups that share one snapshot.

**Cost.** A read of the past can fail with 53200.
