# Q141: EXCEPT and INTERSECT mishandle a float -0

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_equal_values_keep_their_sign_and_scale`

**Found by** a model-run test of the core. Release 1 has it.

**Symptom.** A condition on the text of a float brought back a row that `EXCEPT` removes. The test of that showed
that `EXCEPT ALL` and `INTERSECT ALL` return 0 for -0.

**Cause.** The condition ran on both inputs (Q99), and removed the 0 that cancels -0. DuckDB loses the sign in
its own plan for the `ALL` forms.

**Fix.** Conditions on float columns stay above `EXCEPT`. For the `ALL` forms, the join that intervals use kept
the sign, but was undone: a test of it found that correlated queries then failed with 0A000, and that no condition
reached the inputs, so 3,000,000 rows gave 53200.

**Cost.** A condition on a float column no longer reduces the inputs of `EXCEPT`, so a large one can exceed the
memory budget.

**Second fix.** Of 1,500 generated queries over 0 and -0, 623 differed. Patch 40 corrects three causes in DuckDB:

- A sort restored a column from its key. It now keeps a float in the payload. That also covers the `ALL` forms, whose
  sort no optimizer pass can reach, and replaces the pass that hid sort keys in `coalesce`.
- The constants 0 and -0 were equal expressions.
- A correlated subquery, also that of a row `IN (SELECT ...)`, ran once for both zeros. The text of each float is now a
  further parameter. The row number, as for volatile subqueries, would have made a subquery over few distinct values quadratic.

`avg` of -0 is now 0, and an ordered `min` or `max` returns the last zero. None of 4,000 queries on unused seeds differs.
The text parameter took two subqueries over 1,000,000 rows from 138-198 to 276-478 ms, and from 226-314 to 315-507 ms.
