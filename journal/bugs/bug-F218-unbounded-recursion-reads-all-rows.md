# F218: A correlated `EXISTS` or a shared join over an unbounded recursion runs until its timeout

- State: partly fixed
- Test: `tests/cluster/test_refused_forms.py::test_any_and_all_end_a_recursion_at_the_deciding_row`; `tests/faults/test_open_bugs.py::test_unbounded_recursion_ends_with_its_answer` (expected failure)
- Priority: 3
- Workaround: Give the recursion a bound.

**Found by** a model-run test.

**Symptom.** `5 < ANY (...)`, a correlated `EXISTS` and a shared join over an unbounded recursion ended only with 57014.

**Cause.** They are joins or materialized queries, which read their whole input.

**Fix.** `ANY` and `ALL` with a constant operand become two `EXISTS`. DuckDB always runs both, so the second searches
for a deciding or an unknown result, and ends no later than the first. The other forms need a join that reads its inner
input only as far as necessary, which DuckDB lacks.

**Failed attempt.** A copy of the recursion inside the `EXISTS`, whose recursive term stops at a matching row, ends the correlated case. But it runs for each outer row:
written out in SQL, a bounded recursion of 1,000 rows for 50,000 outer rows took 0.7 s instead of 0.05 s, and that grows with the product. Nothing tells a bounded recursion from an unbounded one, so it was not adopted.

**Cost.** Such an `ANY` computes its part of the recursion twice. A correlated `EXISTS` and a shared join still run
until their timeout.
