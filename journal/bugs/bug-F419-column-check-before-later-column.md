# F419: The CHECK of a new column cannot name a later one

- State: fixed
- Test: `tests/cluster/test_statements.py::test_script_matches_postgres[combined_actions]`
- Change: A constraint in `ADD COLUMN` can name a column that the same statement adds later, and `USING` one that it drops.

**Found by** a model-run test.

**Symptom.** `ADD paid integer CHECK (paid <= total), ADD total integer` failed with 42703, as did `ALTER a TYPE ...
USING c, DROP c`.

**Cause.** `ADD COLUMN` added its constraints at once, and every drop came first.

**Fix.** Those constraints are steps of their own, sorted with the other actions. The drop of a column that `USING`
names follows the type changes.

**Cost.** None.
