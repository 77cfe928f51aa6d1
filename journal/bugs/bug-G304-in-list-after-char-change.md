# G304: An IN list in a CHECK changed its meaning with char(n)

- State: fixed
- Test: `tests/cluster/test_statements.py::test_script_matches_postgres[converted_checks]`

**Found by** a model-run test.

**Symptom.** After a type change from or to `char(n)`, an `IN` list in a `CHECK` treated trailing spaces unlike
PostgreSQL.

**Cause.** The fix of F404 wrote casts for the items, but `IN` converts its items to the type of its operand again.

**Fix.** Where the casts are written, a list of strings becomes what PostgreSQL stores: `= ANY (ARRAY[...])` for the
constants, and a comparison for each other item. 120 combinations of four types and ten conditions equal PostgreSQL.

**Cost.** The catalog shows such a constraint with `ANY`, as PostgreSQL does.
