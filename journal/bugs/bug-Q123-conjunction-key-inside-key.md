# Q123: A key with AND did not match if it contained another such key

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_group_key_contains_a_conjunction_that_is_a_key`
- Change: `GROUP BY ROLLUP (c, c AND d)` no longer gives a wrong subtotal or 42803 if `c` is `BETWEEN` or `NOT IN`.

**Found by** a model-run test of queries. For `NOT IN`, it was a regression of the fix of Q110.

**Symptom.** The select item `c AND d` had a value in a subtotal instead of NULL, or failed with 42803.

**Cause.** `join_conditions` flattens `c` in the second key, but not in the select item, where `c` is already a key.

**Fix.** `are_equal` compares the flattened terms of `AND`, including those within keys.

**Cost.** The comparison of two conjunctions allocates their lists of terms.
