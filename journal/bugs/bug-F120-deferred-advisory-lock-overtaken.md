# F120: `pg_advisory_xact_lock(unnest(keys))` took its keys out of order

- State: fixed
- Test: `tests/cluster/test_lock_waits.py::test_advisory_locks_are_taken_in_the_order_of_the_rows`

**Found by** a model-run test.

**Symptom.** Two sessions with one lock order got 40P01.

**Cause.** A call that is a `SELECT` by itself defers its wait until after the query. The check was lexical, and accepted a set-returning argument.

**Fix.** A statement whose plan has a set-returning call waits within the query.

**Cost.** It counts toward the limit of 32 such waits.
