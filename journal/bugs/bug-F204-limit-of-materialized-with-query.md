# F204: LIMIT took other rows of a sorted WITH query

- State: fixed
- Test: `tests/cluster/test_row_order.py::test_large_source_keeps_its_order`

**Found by** a model-run test.

**Symptom.** Above 122,880 rows, `FROM due LIMIT 3` returned rows from the middle of a sorted `WITH` query that was read
twice or had a volatile column.

**Cause.** DuckDB materializes such a query in parallel, without its order, and the printer sorted again only after a
join.

**Fix.** A reference to a materialized query has `needs_sort` (F203). A sorted one stores the number of each row as its
order, so that all references agree on ties. The printer itself inlines an ordered query with one reference, so it need
not predict DuckDB's choice.

**Cost.** Each reference that depends on the order sorts again. Conditions are not pushed into a sorted query that has
several references.
