# P805: Without `identity`, `checkpoint` and `lease`, `reincarnate` fails with a bare 404

- State: fixed
- Test: `tests/faults/test_restores.py::test_reincarnation_names_the_objects_that_identify_a_database`

**Found by** a model-run test.

**Symptom.** `verify` advised `reincarnate`, whose error named no cause.

**Cause.** Only those three objects tell which incarnation's log is the valid one.

**Fix.** The error and the manual say that one of them must be put back. Such a bucket still cannot be recovered without one.

**Cost.** None.
