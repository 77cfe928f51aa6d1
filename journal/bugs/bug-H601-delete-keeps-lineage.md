# H601: A purge follows a staging table that DELETE has emptied

- State: fixed
- Test: `tests/cluster/test_purge_scope.py::test_purge_spares_a_table_that_only_shares_its_staging_table`

**Found by** a model-run test.

**Symptom.** With the first fix of F602, the purge of `customers` ended the history of `invoices`.

**Cause.** `DELETE` recorded no removal.

**Fix.** A statement that deletes all rows of a partition and inserts none records it.

**Cost.** A comparison for each partition of a `DELETE`.
