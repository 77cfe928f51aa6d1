# F203: A correlated subquery reordered the rows of a function or of VALUES

- State: fixed
- Test: `tests/cluster/test_row_order.py::test_subquery_keeps_the_order_of_its_outer_rows`

**Found by** a model-run test.

**Symptom.** `array_agg((SELECT ... WHERE month = m)) FROM generate_series(1, 12) m` had the totals in another order.
`LIMIT`, serial IDs and `ON CONFLICT` were affected too.

**Cause.** An uncorrelated function or `VALUES` list exported no order, because DuckDB yields its rows in order. The
join that implements a subquery does not keep that order.

**Fix.** Every function and `VALUES` list in `FROM` exports ordinals. Aggregates, windows and `DISTINCT ON` always sort
by them. `PrintedQuery::needs_sort` says whether a consumer that streams (`LIMIT`, `nextval`, the result) must sort too:
after a subquery, a window, a lateral join or a materialized query. Sorting for every consumer was rejected, because a
large series would no longer stream into a table.

**Cost.** An order-dependent aggregate or a window over a function sorts its input. So does a query over a function that
has a subquery.
