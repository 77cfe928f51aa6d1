# Q67: UNION and nullif keep the padding of a character parameter

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[parameter_types]`
- Change: A `character` parameter loses its trailing spaces in a `UNION` with text, and `nullif(varchar, character)` returns `character`.

**Found by** a model-run test of queries.

**Symptom.** `'a'::text IN (SELECT 'b'::text UNION SELECT $1)` was false for `'a  '`.

**Cause.** Set operations convert their columns in the printer, which removed padding only from array
elements. `nullif` took the type of the comparison, text.

**Fix.** The printer removes the padding for both, and `nullif` takes the operator's type.

**Cost.** None.
