# Q109: JOIN USING of two types reads another input than PostgreSQL

- State: partly fixed
- Test: `tests/cluster/test_refused_forms.py::test_gives_the_values_of_postgresql`
- Change: The column of an inner `JOIN USING` of two types reads the same input as in PostgreSQL.
- Upgrade: As in PostgreSQL, `SELECT id FROM a JOIN b USING (id) GROUP BY a.id` fails with 42803 if only `a.id` needs a cast, as from `integer` to `bigint`: group by `id`.

**Found by** a model-run test of the fixes of queries and prepared statements.

**Symptom.** 2.50 instead of 2.5000, or a false 42803.

**Cause.** PostgreSQL prefers the input without a cast. `merge_columns` does so only with grouping
sets.

**Fix.** `merge_columns` always prefers that input. A column that is the cast of an input is grouped if the input is.

**Cost.** None.

**Remaining.** With `max` of a `numeric` column as one input, the trailing zeros still differ
(`tests/cluster/test_rare_differences.py`). The fix also made a condition on a `USING` column of `integer` and `bigint`
slower, from 1.4-3 to 13-15 ms on 3,000,000 rows, probably because it no longer prunes the `integer` input.
