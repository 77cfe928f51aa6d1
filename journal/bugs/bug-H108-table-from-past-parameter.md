# H108: CREATE TABLE AS with a parameter as its position used today's columns

- State: fixed
- Test: `tests/cluster/test_nested_query_versions.py::test_table_from_a_position_in_a_parameter_has_the_past_columns`

Found by a model-run test. Past rows were inserted by position into the present columns, which shifted and rounded them.

**Cause.** Both plans were first made without the values of the parameters.

**Fix.** Both are made with them.
