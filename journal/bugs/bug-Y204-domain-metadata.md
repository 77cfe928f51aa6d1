# Y204: Errors and information_schema omitted the constraints of domains

- State: fixed
- Test: `tests/cluster/test_roles.py::test_metadata_has_domain_constraints_and_referenced_tables`, `test_domain_violation_names_the_data_type`

**Found by** a model-run test.

**Cause.** The check of a cast passed only its code and message, and `ErrorSubject` had no data type. `check_constraints` read only the constraints of tables,
and the views' privilege list lacked `REFERENCES`.

**Fix.** Each now has them. An error's whole subject passes through generated SQL and DuckDB as one text. As in PostgreSQL, the violation of a domain
names the domain and its schema, and no table.

**Cost.** None.
