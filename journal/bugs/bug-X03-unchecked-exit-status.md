# X03: A crashed server could pass a test

- State: fixed
- Test: `tests/cluster/test_local_cluster.py::test_crashed_server_fails_the_test`

**Found by** a model-run review of the tests.

**Symptom.** A server that died of SIGSEGV failed a test only if a later statement needed it.

**Cause.** `Cluster` searched the logs for four strings. The servers of `cluster up --detach` were
no children of the test, so it had no exit statuses.

**Fix.** The test process is a subreaper. It records every process that the cluster starts,
restarted ones too, and at the end requires status 0, or the status that the test has caused or
declared. That also reports a server that `cluster down` had to kill. `Server` rejects any signal
but its own SIGKILL; `Deployment` had the check already.

**Cost.** None.
