# Q95: Unsupported joins fail with DuckDB's internal messages

- State: fixed
- Test: `tests/cluster/test_refused_forms.py::test_error_names_the_unsupported_join`
- Change: The error for an unsupported outer or `LATERAL` join names the construct.

**Found by** a model-run test of queries.

**Symptom.** 0A000 "Unsupported join type for flattening correlated subquery", and three similar messages. The
documents did not list one trigger: in a correlated subquery, a `FULL JOIN` that reads a recursive query.

**Cause.** DuckDB refuses these joins, and its messages were passed on. Release 1 refuses that `FULL JOIN` too.

**Fix.** The four messages are translated, and docs/sql-functions.md lists the joins. They stay unsupported. No
other message of DuckDB appeared in 416 combinations of joins and conditions or in 700 random queries.

**Cost.** None.
