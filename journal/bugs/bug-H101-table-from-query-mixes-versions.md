# H101: CREATE TABLE AS took its columns and its rows from two versions

- State: fixed
- Test: `tests/cluster/test_nested_query_versions.py::test_table_from_a_query_notices_a_change_of_its_source`

Found by a model-run test. After concurrent DDL on the source, the new table had one version's column names with the other's values, without an error.

**Cause.** The statement plans its query once for the columns, and again in an `INSERT` at a later position.

**Fix.** It compares the columns of the relations of both plans, and fails with 40001 if they differ. Locking the sources would make each such
statement block their DDL, which no other read does.

**Cost.** A retry after such a change.
