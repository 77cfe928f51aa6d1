# Y402: A JSON expansion with a join condition ignores the guard in WHERE

- State: fixed
- Test: `tests/cluster/test_function_rows.py::test_conditions_on_a_table_guard_the_expansion_of_its_documents`

**Found by** a model-run test.

**Symptom.** `documents JOIN jsonb_array_elements(body) e ON e <> '1' WHERE id = 1` failed with 22023 for another row, and
with 53200 for a large document.

**Cause.** The fix of J405 covered only a join on `true`. DuckDB moves no condition below a lateral join in parentheses.

**Fix.** An inner join expands the document in a select list too, and then applies its condition. Where the lateral join
remains, the printer filters its left input with the terms of `WHERE` that read only that input.

**Cost.** A `LEFT JOIN` with a condition and a `LATERAL` subquery still need a copy of the document for each element,
as the forms that J405 lists do.
