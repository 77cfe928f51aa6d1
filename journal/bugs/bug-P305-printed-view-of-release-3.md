# P305: The printed definition of a view of release 3 gave `value` another meaning

- State: fixed
- Test: `tests/cluster/test_release_3_definitions.py::test_printed_view_keeps_the_meaning_of_the_name_value`

**Found by** a model-run test of the upgrade. No release has it.

**Symptom.** If `value` was a table's column beside `jsonb_array_elements(...) e`, the dumped view failed with 42702 or read the element.

**Cause.** Release 3 named that function's column `e`. The binder keeps that name inside a stored view, but `pg_get_viewdef` printed the bare text.

**Fix.** It prints `e(e)` if the query uses the name `value`. Later views are stored with a column alias, and do not change.

**Cost.** None.
