# O06: `cluster up` ignored signals, and raced `start-node`

- State: fixed
- Test: `tests/cluster/test_local_cluster.py::test_signal_ends_up_while_store_is_unreachable`, `test_start_node_waits_for_up`
- Change: A signal ends `cluster up` while it starts, and `start-node` waits for it.

**Found by** a model-run test of the operator's tools.

**Symptom.** `up` ignored SIGINT and SIGTERM for 120 s. A server that `start-node` started meanwhile
survived `down`.

**Cause.** The signals were blocked and read only after the start. `up` overwrote the `pid` file of
a process that it had not started.

**Fix.** Each wait ends at a pending signal, with `--detach` too, and `up` then stops its processes.
`up`, `start-node` and `add-replica` hold a lock on the directory. `down` takes none, so that it can
end a start.

**Cost.** None.
