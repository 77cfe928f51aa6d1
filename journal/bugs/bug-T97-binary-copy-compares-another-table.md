# T97: A binary COPY compared its types with a table of another schema

- State: fixed
- Test: `tests/cluster/test_lock_handover.py::test_binary_copy_ignores_a_table_of_an_earlier_search_path`

**Found by** a model-run test of the fix of T92, which caused it. No release has it.

**Symptom.** After a query and a change of `search_path`, a COPY into a table of the same name always failed with 40001.

**Cause.** The name in the earlier query was resolved in the new `search_path`.

**Fix.** The COPY ignores a query of another table that was parsed with another `search_path`.

**Cost.** One more pointer copy for each Parse.
