# J405: jsonb_array_elements in FROM needed a copy of the document for each element

- State: fixed
- Test: `tests/cluster/test_function_rows.py::test_elements_need_no_copy_of_their_document`

**Found by** a model-run test.

**Symptom.** `FROM invoices, jsonb_array_elements(lines)` failed with 53200 for one document of 149 KB at a budget of 1
GiB.

**Cause.** DuckDB joins the elements with their row by the value of the document, and builds its hash table from the
elements.

**Fix.** The call moves into a select list over the items before it (`document_expansion.h`). A first version lost the
guard `WHERE jsonb_typeof(lines) = 'array'`, because DuckDB moves no fallible condition below a projection, so the
printer now places the conditions on those items itself. A join by row number, as DuckDB makes for arrays, was rejected
because its window keeps conditions from the scan.

**Cost.** The lateral join remains for `UPDATE` and `DELETE` (J804), a locking clause, a correlated query, a join condition other than `true`, and an
argument that is volatile or has a subquery.
