# V84: `CREATE INDEX CONCURRENTLY` never reported refused uploads

- State: fixed
- Test: `tests/cluster/test_concurrent_index.py::test_statement_reports_refused_uploads`

**Found by** a model-run test of background index builds.

While the store answered the PUT of each index object with 403, a plain `CREATE INDEX` failed in 0.2 s.
The concurrent one waited until its `statement_timeout`, and repeated its step without a growing delay.

**Cause.** Only errors of `prepare_result` had a backoff and reached the statement. Uploads are
asynchronous, so theirs came later, as did those of loading the table's version and of the commit.

**Fix.** Such errors have the same backoff, for the table, and the seventh in a row is reported. A lock
timeout does not count, because the statement should outwait a long transaction.
