# Q109: JOIN USING of two types reads another input than PostgreSQL

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_equal_values_keep_their_sign_and_scale`
- Change: The column of an inner `JOIN USING` of two types reads the same input as in PostgreSQL.
- Upgrade: As in PostgreSQL, `SELECT id FROM a JOIN b USING (id) GROUP BY a.id` fails with 42803 if only `a.id` needs a cast, as from `integer` to `bigint`: group by `id`.

**Found by** a model-run test of the fixes of queries and prepared statements.

**Symptom.** 2.50 instead of 2.5000, or a false 42803.

**Cause.** PostgreSQL prefers the input without a cast. `merge_columns` does so only with grouping
sets.

**Fix.** `merge_columns` always prefers that input. A column that is the cast of an input is grouped if the input is.

**Cost.** None.

**Second fix.** With `max` or `lag` of a `numeric` column as one input, the trailing zeros still differed, in 55 of 1,500
generated joins. The binder keeps the precision in the type of such a call, and took its removal for a cast. It now
compares PostgreSQL's type and modifier only. None of 4,000 joins on unused seeds differs.

The first fix also made a condition on a `USING` column of `integer` and `bigint`
slower, from 1.4-3 to 13-15 ms on 3,000,000 rows, probably because it no longer prunes the `integer` input.
