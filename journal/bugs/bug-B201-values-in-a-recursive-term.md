# B201: A subquery of `VALUES` in a recursive term takes new sequence values in each iteration

- State: fixed
- Test: `tests/cluster/test_sequence_calls.py::test_subquery_of_values_in_a_recursive_term_is_refused`

**Found by** a model-run test. No release has it.

**Symptom.** With `VALUES ((SELECT nextval('s'))), (0)` in a recursive term, each iteration has a new value. PostgreSQL repeats the first, and release 4 fails with 0A000.

**Cause.** The fix of [Z803](bug-Z803-subqueries-of-values-run-first.md) replaces such a subquery by its output, which the check of a recursive term did not count as a volatile subquery.

**Fix.** An inlined subquery counts too, so the statement fails with 0A000 again. The other construct that repeats a `VALUES`, a correlated subquery, has its own check.
