# Q103: A leading guard ran too late on a WITH query with two readers

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[guarded_conditions]`
- Change: A guard such as `quantity > 0` runs before the conditions written after it on a `WITH` query that is read several times.

**Found by** a model-run test of query plans. The fix of Q96 missed it.

**Symptom.** A false 22012, 22007 or 22P02, as for `quantity > 0 AND amount / quantity > cap`. No wrong rows.

**Cause.** DuckDB copies the filters of all readers into one disjunction in the `WITH` query, with comparisons
with constants last. Fenceline reorders only the top-level conditions of a filter.

**Fix.** A patch puts the conditions that cannot fail first in each copy. The others keep their order.

**Cost.** None.
