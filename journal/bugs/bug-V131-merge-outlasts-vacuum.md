# V131: a table's first index merge brought erased keys back

- State: fixed
- Test: `tests/cluster/test_merged_index.py::test_first_merge_keeps_no_key_that_vacuum_full_has_erased`

**Cause.** `VACUUM FULL` drops the merged segments, and a merge step is discarded if that list has changed. Before the first
merge the list is empty, and stays so. A step that had read the old segments then committed after `VACUUM FULL` and
`PURGE HISTORY`, with the key prefixes and hashes of the erased rows. The next merge only moved it into the history.

**Fix.** A step whose base has no merged segment is repeated if the definition version has changed, as each rewrite of
`VACUUM FULL` does. An exchange therefore repeats that one step too, which has at most 128 shards.

| Alternative | Why not |
|---|---|
| Discard a step if any source has left | Frequent corrections replace small segments, so no merge might end |
| Commit an empty merged segment first | One more commit for each table |

The first test passed without the fix: it took the newest `.index` key while the summary was held before its upload, which
need not be the merge's shard. It now checks the whole prefix of the merge's transaction.
