# H201: COPY of returned rows used the types from before a wait

- State: fixed
- Test: `tests/cluster/test_nested_query_versions.py::test_copy_of_returned_rows_follows_a_type_change`

Found by a model-run test. `COPY (DELETE ... RETURNING -net)` behind a change of the column's scale sent amounts that were wrong by a power of 10, or
crashed the primary.

**Cause.** COPY took the result types when it bound the statement. A write plans again after its lock, and may then represent a computed numeric
differently.

**Fix.** COPY runs a write up to its first rows before it takes the types. The other readers of a portal already took them after each fetch.
