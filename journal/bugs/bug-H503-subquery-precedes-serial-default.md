# H503: A subquery of a one-row INSERT read the previous row's currval

- State: fixed
- Test: `tests/cluster/test_statements.py::test_script_matches_postgres[stored_values]`

**Found by** a model-run test.

**Symptom.** `VALUES ((SELECT prefix || currval('invoices_id_seq') FROM settings))` ran before the serial default.

**Cause.** DuckDB joins an uncorrelated subquery below the projection that has the other columns.

**Fix.** In a query of one row, a volatile subquery after `nextval` or `setval` becomes a correlated subquery of the
earlier columns, with its sequence calls marked as dependent on that row. A refusal was rejected, because it would also
have hit the usual `(SELECT currval(...))` of another table's sequence.

**Cost.** None.
