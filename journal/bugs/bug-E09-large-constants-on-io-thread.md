# E09: Large constants occupied an I/O thread

- State: fixed
- Test: `tests/cluster/test_costly_binding.py::test_large_constants_are_bound_outside_the_io_threads`

**Found by** a model-run test of release 1.

**Symptom.** `SELECT 1e131000, ...` delayed the other connections of its thread by 90 ms.

**Cause.** Only the length of a statement decided where it was planned.

**Fix.** The binder counts its work, and starts again on a query thread beyond a bound.

**Cost.** Such a statement is partly bound twice.
