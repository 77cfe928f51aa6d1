# Q92: Named arguments give a parameter its type in the order of their declaration

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_parameter_types_and_results_match_postgres`
- Change: In `make_interval` with named arguments, an untyped parameter gets the type of its first use in the text.

**Found by** a model-run review of the fix of Q65.

**Symptom.** In `make_interval(secs => $1::float8, days => $1::int)`, `$1` was an `integer`, so `1.5` failed
with 22P02.

**Cause.** The parser sorts named arguments by their declaration, and the binder followed that order.

**Fix.** The binder follows their positions in the text. No other function accepts named arguments.

**Cost.** None.
