# Q140: A row IN a subquery compared all pairs of rows

- State: fixed
- Test: `tests/cluster/test_row_membership.py::test_condition_does_not_compare_all_pairs_of_rows`
- Change: `WHERE (a, b) IN (SELECT ...)` no longer takes quadratic time.

**Found by** a model-run test of the core. Release 1 has it.

**Symptom.** A `DELETE` by a composite key, of 70,000 among 700,000 rows, timed out with its table locked.

**Cause.** The search for an unknown result has no hash key.

**Fix.** A conjunct of `WHERE` omits that search, since unknown equals false there. `NOT IN` and other positions
need it, which sql-functions.md says.

**Cost.** None.
