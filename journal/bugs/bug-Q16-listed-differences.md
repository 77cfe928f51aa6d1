# Q16: Different answers were documented instead of fixed

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[json]`
- Change: Sorting, grouping or removing duplicates by `json` fails with 42883, as in PostgreSQL.
- Upgrade: Cast a `json` value to `text` to sort or group by it.

**Found by** a model-run review of the history.

**Symptom.** Two `sum(random())` gave one value, whole-row JSON had the aliases as keys, `json` was compared
as text, and some powers of ten had another scale.

**Cause.** Each was added to the list of differences when a comparison with PostgreSQL failed.

**Fix.** Every sort, group and DISTINCT key passes `resolve_key`, which refuses `json` with 42883. The other
three were fixed with the binder; `aggregate_arguments.sql`, `json.sql` and `numerics.sql` compare them with
PostgreSQL.

**Cost.** None.
