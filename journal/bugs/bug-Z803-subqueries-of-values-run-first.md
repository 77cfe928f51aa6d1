# Z803: Sequence calls in the subqueries of a multi-row VALUES run before all rows

- State: open
- Test: `tests/faults/test_open_bugs.py::test_script_has_the_outcome_of_postgresql[Z803]` (expected failure)

**Found by** a model-run comparison with PostgreSQL of the fix of [Z304](bug-Z304-subquery-in-returning-reads-later-value.md). It was the one wrong read among 1,500 generated statements.

**Symptom.** `INSERT INTO t VALUES ((SELECT nextval('s'))), ((SELECT nextval('s'))) RETURNING currval('s')` numbers the rows 2 and 1, and returns 2 twice.
`SELECT v, nextval('s') FROM (VALUES (0), ((SELECT lastval()))) q (v)` misses the write for the first row.

**Cause.** DuckDB moves the subqueries into joins below `VALUES`. The fix of Z304 sees only the calls that remain in its cells, and the joined ones run before its counter.

**Fix.** None has been built. The printer knows the row of each subquery, and could mark its calls before the execution.
