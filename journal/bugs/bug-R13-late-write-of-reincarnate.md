# R13: A late write of an interrupted `reincarnate` prevented every start

- State: fixed
- Test: `tests/faults/test_restores.py::test_late_write_of_an_interrupted_reincarnation_has_no_effect`
- Change: A late write of an interrupted `reincarnate` no longer locks the servers out.

**Found by** a model-run test of the operator's tools.

**Symptom.** After a second, successful run, servers refused the checkpoint as that of another incarnation.

**Cause.** `lease` and `identity` were written unconditionally.

**Fix.** Both writes are compare-and-swaps on what the run read at its start.

**Cost.** None.
