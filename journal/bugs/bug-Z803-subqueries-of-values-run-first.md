# Z803: Subqueries with `FROM` in a multi-row `VALUES` can take their values of `nextval` in another order than their rows

- State: partly fixed
- Test: `tests/cluster/test_sequence_calls.py::test_subqueries_of_values_follow_their_rows`, `test_subquery_of_values_that_runs_out_of_order_is_refused`; `tests/faults/test_open_bugs.py::test_script_has_the_outcome_of_postgresql[Z803]` (expected failure)
- Change: In a multi-row `VALUES`, sequence calls in subqueries without `FROM` follow the order of the rows, and a wrong `currval` or `lastval` is refused.
- Priority: 3
- Workaround: Call `nextval` outside the subquery. No value repeats.

**Found by** a model-run comparison with PostgreSQL of the fix of [Z304](bug-Z304-subquery-in-returning-reads-later-value.md). It was the one wrong read among 1,500 generated statements.

**Symptom.** `INSERT INTO t VALUES ((SELECT nextval('s'))), ((SELECT nextval('s'))) RETURNING currval('s')` numbers the rows 2 and 1, and returns 2 twice.
`SELECT v, nextval('s') FROM (VALUES (0), ((SELECT lastval()))) q (v)` misses the write for the first row.

**Cause.** DuckDB moves the subqueries into joins below `VALUES`. The fix of Z304 sees only the calls that remain in its cells, and the joined ones run before its counter.

**Fix.** The printer replaces such a subquery by its output if it has no `FROM`, since each cell is evaluated once. The optimizer reports the writes of any other one as reordered, and also the
writes that follow one with a read. A read of that sequence then fails with 0A000.

**Open.** Of 250 generated statements, 124 equal PostgreSQL and 122 are refused. The other 4 read no value, and differ only in the order of the values that subqueries with `FROM` take.
A refusal of those would fail statements whose values are unique.
