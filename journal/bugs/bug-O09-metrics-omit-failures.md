# O09: Metrics omitted denied requests and refused connections

- State: fixed
- Test: `tests/cluster/test_store_outages.py::test_failure_metric_counts_denied_requests`, `test_error_metric_counts_refused_logins`
- Change: The metrics count denied store requests, and errors that end a connection.

**Found by** a model-run test of the operator's tools.

**Symptom.** Expired credentials left `fenceline_store_failures_total` unchanged, and 53300 left
`fenceline_errors_total` unchanged.

**Cause.** The first counted only what is retried, and the second only errors of statements.

**Fix.** The first also counts each response other than success, an absent key, a failed
precondition or an invalid range. The second counts where an error message is encoded.

**Cost.** None.
