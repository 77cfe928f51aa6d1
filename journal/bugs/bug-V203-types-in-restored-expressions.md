# V203: Restored expressions kept the former names of types

- State: fixed
- Test: `tests/cluster/test_feature_combinations.py::test_restored_expressions_follow_their_types`

RESTORE updated only the types of columns. A default, a generation expression or a CHECK that cast to another type kept its old name.
After a rename or a drop, each write failed with 42704, or used the type that had taken the name.

**Fix.** Each name is resolved at the restored position, and then treated like the type of a column. All names change in one pass,
because successive replacements merge two types that have swapped their names.
