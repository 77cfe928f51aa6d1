# Q55: An offset after a date with slashes, two field orders, and DISTINCT ON

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[date_input]`

**Found by** a model-run test of SQL answers.

**Symptom.** `'01/31/2026-05'` failed, `DateStyle = 'dmy,mdy'` was accepted, and an untyped output of DISTINCT
ON gave 42804 in a UNION.

**Cause.** The fix of I08 refused a hyphen after every date. That of Q19 took the last order. DISTINCT ON made
all outputs text, as DISTINCT must.

**Fix.** A hyphen starts an offset after a date with slashes or dots. Two orders give 22023. DISTINCT ON
resolves only its keys (`select_lists.sql`).

**Cost.** None.
