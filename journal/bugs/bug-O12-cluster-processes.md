# O12: `cluster up` left added replicas running, and `start-node` reported another cluster

- State: fixed
- Test: `tests/cluster/test_local_cluster.py::test_signal_to_up_stops_added_replicas`, `test_copied_directory_has_no_processes`

**Found by** a model-run test of the operator's tools.

**Symptom.** After Ctrl-C, a replica of `add-replica` ran on. On a copy of a running cluster's
directory, `start-node` succeeded although its server could not listen.

**Cause.** `up` stopped the layout with which it had started. `start-node` accepted a reply from any
process on the port.

**Fix.** `up` reads the layout again, and `start-node` requires free ports.

**Cost.** None.
