# F715: A drain succeeded although no other replica could load the data

- State: fixed
- Test: `tests/faults/test_drain_successor.py::test_drain_is_refused_unless_another_replica_can_fill`

Found by a model-run test. The only other replica had no disk cache, and the drained one deleted its copy.

**Cause.** `can_take_over` accepted any other member.

**Fix.** If the drained replica loads its part of the plan, the other one must do so too.

**Test.** `tests/faults/test_drain_successor.py::test_drain_is_refused_unless_another_replica_can_fill`.
