# P906: A subquery in `DO UPDATE` can change the numbers that `nextval` gives, but repeats none

- State: partly fixed
- Test: `tests/cluster/test_sequence_calls.py::test_calls_after_on_conflict_follow_the_proposed_rows`; `tests/faults/test_open_bugs.py::test_script_has_the_outcome_of_postgresql[P906]` (expected failure)
- Priority: 2
- Workaround: Call `nextval` outside the subquery, in an assignment of its own.

**Found by** a model-run test of the fix of Z801.

**Symptom.** With a correlated subquery in another assignment, `SET number = nextval('n')` numbered the rows in the order of its join. `SET number = (SELECT nextval('n') + 0 * excluded.id)` skips values.

**Cause.** That join ran after the sort. DuckDB also runs a subquery for the rows without a conflict.

**Fix.** The assignments that have a subquery and are not volatile precede the sort.

**Cost.** A subquery in the same assignment as `nextval` can still reorder the rows, and `nextval` within a subquery still takes a value for each proposed row. No value repeats.
