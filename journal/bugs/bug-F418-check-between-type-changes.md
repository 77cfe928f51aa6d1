# F418: A CHECK fails between two type changes

- State: fixed
- Test: `tests/cluster/test_statements.py::test_script_matches_postgres[combined_actions]`
- Change: One `ALTER TABLE` that changes several types checks its constraints on the final rows.

**Found by** a model-run test.

**Symptom.** Converting `paid` and `total` to cents violated `CHECK (paid <= total)` after the first column.

**Cause.** Each action rewrote the table and checked it.

**Fix.** `change_column_types` removes the affected constraints, applies all adjacent type changes, and then converts
and validates each constraint once. It also validates after `smallint[]` becomes `integer[]`.

**Cost.** The columns of such a constraint are read once more after the rewrite.
