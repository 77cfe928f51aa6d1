# F005: `CREATE INDEX CONCURRENTLY` reported 25006 for an index that exists

- State: fixed
- Test: `tests/cluster/test_terminated_commits.py::test_index_build_that_loses_its_primary_reports_that_the_index_exists`

**Found by** a model-run test.

**Symptom.** After a switchover during the build, the error meant that nothing had changed, and the documented retry added a second index.

**Cause.** The wait that follows the commit of the definition returned its errors unchanged, also those that map to 40001.

**Fix.** Each such error is 55000, except for a cancellation, an unreadable block and a dropped index. The last, empty commit is now part of the wait.

**Cost.** None.
