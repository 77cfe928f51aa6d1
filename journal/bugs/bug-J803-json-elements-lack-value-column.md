# J803: The column of jsonb_array_elements in FROM was not named value

- State: fixed
- Test: `tests/cluster/test_function_rows.py::test_column_of_json_elements_is_named_value`

**Found by** a model-run test.

**Symptom.** `WHERE value = 'keep'` over `jsonb_array_elements_text(tags)` failed with 42703, or read an outer table's
column `value`, so that a `DELETE` removed other rows.

**Cause.** The binder named the column after the alias or the function. These four functions have the OUT parameter
`value`.

**Fix.** The column is `value`, and the bare name of a scalar function's item denotes its value. A new view stores
`value` as a column alias. A stored view without one binds as before, so the views of release 3 keep their meaning.
`e.e` stays valid for their dumps.

**Cost.** `SELECT *` names the column `value`. A bare `value` beside another table's column of that name is ambiguous,
and with `WITH ORDINALITY` the bare alias is the whole row, both as in PostgreSQL.
