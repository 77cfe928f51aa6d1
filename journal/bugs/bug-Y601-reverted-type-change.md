# Y601: After a reverted type change, a named statement misread a described type

- State: fixed
- Test: `tests/cluster/test_migrated_types.py::test_reverted_migration_misreads_no_described_type`

**Found by** a model-run test of the fix of [H202](bug-H202-type-change-behind-pooler.md).

**Symptom.** After `bigint` to `float8` and back, 1999 was stored as 4656506510422048768.

**Cause.** Describe had returned `float8`, but Bind looked for other types only while the statement was outdated.

**Fix.** Describe returns only a type whose sizes are disjoint from those of all others. A value of such another size gets 0A000 at any time.

**Cost.** `integer` to `text` and `bigint` to `numeric` stay errors behind a pooler.
