# Q60: min and max of a character parameter drop its padding

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[parameter_types]`
- Change: `min` and `max` of a `character` parameter keep its type and trailing spaces. Sorting, grouping, set operations, `greatest` and `least` ignore those spaces.

**Found by** a model-run review of earlier fixes.

**Symptom.** `min($1)` of `'a '` returned the text `'a'`. `'a'` and `'a  '` formed two groups.

**Cause.** Only the comparison operators knew the rules of `character`.

**Fix.** The type has a sort key without trailing spaces, which every sort, grouping and extremum uses. The
lookup path declines a computed value of the type.

**Cost.** Such values are refused where intervals are, as in `mode` and `array_agg(DISTINCT)`.
