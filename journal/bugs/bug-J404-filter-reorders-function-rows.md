# J404: A filter reordered the rows of a set-returning function

- State: fixed
- Test: `tests/cluster/test_function_rows.py::test_filter_keeps_the_order_of_the_elements`

**Found by** a model-run test.

**Symptom.** `SELECT n FROM unnest((SELECT numbers FROM batches)) n WHERE n * 2 > 4080 LIMIT 3` returned 2049 to 2051
instead of 2041 to 2043.

**Cause.** A filter buffers chunks of under 64 rows and yields them last, unless DuckDB knows that the pipeline has an
order. One that begins at an aggregate or a join, or ends in an aggregate, has none.

**Fix.** A parallel streaming limit without bounds follows each set-returning call, and no operator buffers after a
limit. Adding it only where the source has no order missed the pipelines that end in `array_agg`.

**Cost.** A selective filter after such a call passes on small chunks.
