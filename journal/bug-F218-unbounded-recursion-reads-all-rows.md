# F218: ANY and a correlated EXISTS do not end an unbounded recursion

- State: open
- Test: ``

**Found by** a model-run test.

**Symptom.** `5 < ANY (...)`, a correlated `EXISTS` and a shared join over an unbounded recursion end only with 57014.

**Cause.** They are joins or materialized queries, which read their whole input.

**Fix.** None. `ANY` as two `EXISTS` would not help, because DuckDB also runs the search for an unknown result, which
never ends. The other forms need a join that reads its inner input only as far as necessary.

**Cost.** None.
