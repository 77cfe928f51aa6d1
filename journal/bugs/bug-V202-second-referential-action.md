# V202: A second foreign key acted on rows that the first had cascaded

- State: fixed
- Test: `tests/cluster/test_feature_combinations.py::test_second_action_does_not_take_cascaded_rows`

An action is one statement that finds rows by their old values. With two keys on one column, `UPDATE parent SET id = id + 1` moved
the children of 1 to 2, and then to 3. A `MERGE` that deleted 1 and renamed 2 to 1 would delete the children of 2.

**Fix.** An action fails with 0A000 if an earlier cascade of its level has assigned a value that it searches for in their common
columns. Skipping duplicate keys would miss a key whose columns include those of another. Cascades of different levels are not
compared: for a chain of two keys beside a direct one, PostgreSQL gave the same rows.
