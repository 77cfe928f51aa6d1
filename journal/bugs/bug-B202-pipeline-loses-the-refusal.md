# B202: After a switchover, a pipeline gets a closed connection instead of 25006

- State: fixed
- Test: `tests/faults/test_open_transactions.py::test_former_primary_refuses_a_pipeline_with_its_sqlstate`

**Found by** a model-run test. No release has it.

**Symptom.** psycopg's `executemany` in autocommit mode, on an idle connection to the former primary, fails only with "server closed the connection unexpectedly". Its outcome is therefore unknown.

**Cause.** The fix of [A114](bug-A114-pool-keeps-the-former-primary.md) sends a fatal error and closes the connection while the client is still sending.

**Fix.** The error is fatal only for a simple query, or for one statement whose Sync has arrived. Otherwise it is an ordinary one, and the connection closes after ReadyForQuery.

**Cost.** Such a client notices the closed connection only at its next request.
