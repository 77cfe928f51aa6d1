# O91: A foreground `cluster up` survived `cluster down`

- State: fixed
- Test: `tests/cluster/test_local_cluster.py::test_down_ends_up_which_spares_the_next_cluster`

**Found by** a model-run test of the operator's tools.

**Symptom.** A later signal to it stopped the next cluster in that directory.

**Cause.** It waited only for a signal.

**Fix.** It also ends, and stops nothing, once `down` or another `up` has removed its entry in the
directory.

**Cost.** None.
