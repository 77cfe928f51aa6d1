# Q141: EXCEPT and INTERSECT mishandled a float -0

- State: fixed
- Test: `tests/cluster/sql/negative_zeros.sql`
- Change: `EXCEPT` and `INTERSECT ALL` treat a float `-0` as PostgreSQL does.

**Found by** a model-run test of the core. Release 1 has it.

**Symptom.** A condition on the text of a float brought back a row that `EXCEPT` removes. The test of that showed
that `EXCEPT ALL` and `INTERSECT ALL` return 0 for -0.

**Cause.** The condition ran on both inputs (Q99), and removed the 0 that cancels -0. DuckDB loses the sign in
its own plan for the `ALL` forms.

**Fix.** Conditions on float columns stay above `EXCEPT`. The `ALL` forms with a float column use the join that
intervals already use.

**Cost.** Such a condition no longer reduces the inputs of `EXCEPT`, so a large one can exceed the memory
budget. Conditions on other columns still do.
