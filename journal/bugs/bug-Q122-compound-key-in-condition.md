# Q122: A key with AND or OR failed inside another AND or OR

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_having_repeats_a_compound_group_key`
- Change: A group key such as `k BETWEEN 1 AND 2` can be repeated inside `AND` or `OR` in `HAVING` and the select list.

**Found by** a model-run test of queries.

**Symptom.** 0A000 with an internal name, such as `column c7 must appear in the GROUP BY clause`, with plain `GROUP BY`
or a single grouping set.

**Cause.** DuckDB merges nested `AND` and `OR`, after which the key's terms match no key.

**Fix.** The printer wraps each use of such a key in a cast to boolean.

**Cost.** None.
