# F810: An exchange made a finished index invalid, and a dump omitted it

- State: fixed
- Test: `tests/cluster/test_concurrent_index.py::test_exchange_builds_the_index_that_the_other_table_has_not_finished`

Found by a model-run test. The staging table's concurrent build was unfinished. After the exchange, the parent's `UNIQUE` constraint had `indisvalid = false`.

**Cause.** The exchange asked whether the other table defines the index, and not whether the rows have it.

**Fix.** It tests the content that it installs. A dump also includes an unfinished index; see [H313](bug-H313-dump-omits-unfinished-index.md).

**Cost.** Such an exchange builds the index under its lock.
