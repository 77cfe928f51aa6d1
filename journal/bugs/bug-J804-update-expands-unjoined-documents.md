# J804: UPDATE ... FROM expanded documents that join no target row

- State: fixed
- Test: `tests/cluster/test_function_rows.py::test_change_expands_only_the_documents_of_its_target_rows`

**Found by** a model-run test of the fix of J405.

**Symptom.** `UPDATE ... FROM documents d, jsonb_array_elements(d.body) e WHERE d.id = target.id` failed with 22023 for
an object that no target row joins. No release has it.

**Cause.** The fix of J405 moved the call into a select list over the `FROM` items, which precedes the join with the
target.

**Fix.** `UPDATE` and `DELETE` keep the lateral join.

**Cost.** Their `FROM` needs a copy of the document for each element, as in release 3, unless the call is in a subquery.
