# Q120: A key with a varchar column did not match beside its cast

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_key_with_varchar_column_matches_beside_its_text_cast`
- Change: `SELECT concat(v, k) ... GROUP BY concat(v, k), v::text` no longer fails with 42803 for a `varchar` column.

**Found by** a model-run test of queries.

**Symptom.** A false 42803 for `k`. No rows were wrong.

**Cause.** Without grouping sets, `v` was bound as a cast of the key `v::text`, so the call differed from its key.

**Fix.** The bound column equals `v`, as it already did with grouping sets.

**Cost.** None. As before, the key `v::text` also groups `v` itself, for which PostgreSQL gives 42803.
