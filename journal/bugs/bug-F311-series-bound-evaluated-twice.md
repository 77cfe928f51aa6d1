# F311: A volatile bound of generate_series was evaluated twice

- State: fixed
- Test: `tests/cluster/test_row_order.py::test_planning_does_not_evaluate_a_volatile_series_bound`

**Found by** a model-run test.

**Symptom.** The first join of a new table called `nextval` twice for `generate_series(1, nextval(...))`. `EXPLAIN`
called it too.

**Cause.** DuckDB evaluates the arguments of a table function whenever it plans, and a provisional row estimate makes it
plan again.

**Fix.** A volatile bound is read through a lambda, so DuckDB takes it for a variable and evaluates it during execution.
A first fix printed the series as an array, which limited its length (H505).

**Cost.** A series with a volatile step is an array of at most 64 MiB.
