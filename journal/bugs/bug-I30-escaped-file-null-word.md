# I30: With escapes, `NULL` loads as text

- State: fixed
- Test: `tests/cluster/transfer/test_import_inputs.py::test_refuses_ambiguous_columns_without_names`

**Found by** a model-run test of the operator's tools.

**Symptom.** The NULLs of `mysql --batch` became the string `NULL`.

**Cause.** A file with escapes was assumed to write NULL as `\N`.

**Fix.** `NULL` is ambiguous unless the file has a `\N`.

**Cost.** At most one more pass over such a file.
