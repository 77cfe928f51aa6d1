# Q141: EXCEPT and INTERSECT mishandle a float -0

- State: partly fixed
- Test: `tests/cluster/sql/negative_zeros.sql`, `tests/cluster/test_except_conditions.py::test_except_all_keeps_a_negative_zero`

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
