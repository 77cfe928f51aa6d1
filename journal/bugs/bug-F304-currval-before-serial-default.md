# F304: currval in VALUES preceded the serial default

- State: fixed
- Test: `tests/cluster/test_statements.py::test_script_matches_postgres[stored_values]`

**Found by** a model-run test.

**Symptom.** A one-row `INSERT` of `'INV-' || currval(...)` stored the ID of the previous row.

**Cause.** The `VALUES` list was a subquery below the defaults.

**Fix.** A volatile single row is completed with the defaults, in the order of the columns.

**Cost.** None.
