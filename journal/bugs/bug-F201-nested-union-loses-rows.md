# F201: A nested UNION ALL of sorted inputs lost rows

- State: fixed
- Test: `tests/cluster/test_row_order.py::test_nested_union_returns_all_inputs`

**Found by** a model-run test.

**Symptom.** `a UNION ALL (b UNION ALL c)` returned no row of `c` if each input had `ORDER BY` or a window. `INSERT ...
SELECT` committed the incomplete result.

**Cause.** DuckDB numbered the pipeline of a union's second input after those nested in it. `c` thus had a lower batch
index than `b`, which runs first, and the streamed result never released its batch.

**Fix.** Patch 41 assigns the index before it builds the second input. It also keeps the order of a sorted input that
follows an unordered one, such as a grouped query.

**Cost.** A union with both a grouped and a sorted input returns its inputs one after the other.
