# Q94: Comparing a very late date with a timestamp fails with 22008

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[date_comparisons]`
- Change: A date beyond the range of timestamps, such as 5874897-12-31, can be compared with a `timestamp` or `timestamptz`.

**Found by** a model-run test of queries.

**Symptom.** 22008 for `paid_at < date '5874897-12-31'`.

**Cause.** The comparison cast the date to a timestamp. PostgreSQL has operators for the two types.

**Fix.** The cast in a comparison saturates between the last finite timestamp and infinity, in lookups and on the
general path. Explicit casts and the items of a longer `IN` list still fail, as in PostgreSQL, so two saturated
values never meet.

**Cost.** The new functions change the fingerprint of partial plans, so servers of this and an earlier build
compute no partial aggregates for each other during a rolling upgrade.
