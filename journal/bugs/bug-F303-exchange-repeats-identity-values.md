# F303: An exchange repeated identity values

- State: fixed
- Test: `tests/cluster/test_sequence_calls.py::test_staging_table_may_not_bring_its_own_identity_values`

**Found by** a model-run test.

**Symptom.** A staging table from `LIKE ... INCLUDING ALL` numbered its rows from 1. After `EXCHANGE` or `ATTACH
PARTITION`, the table had each of those IDs twice, because its key includes the partition column.

**Cause.** The staging table has a sequence of its own, and nothing checked that.

**Fix.** `check_unused_identities` refuses both statements with 55000 once that sequence has returned a value.
PostgreSQL refuses to attach any table with an identity column, but a staging table with explicit IDs is safe.

**Cost.** A job that generates IDs in its staging table must use the target's sequence, or run `DROP IDENTITY` first.
