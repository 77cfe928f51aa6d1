# M91: MERGE held all its changed rows in memory

- State: fixed
- Test: `tests/cluster/test_external_sort.py::test_merge_of_rows_that_exceed_the_budget`
- Change: A large `MERGE` sorts its new rows in `--spill-dir`, like an `UPDATE`, instead of holding them all in memory.

**Found by** a model-run test of large writes.

**Symptom.** With `--query-memory=512MiB`, a `MERGE` of 100,000 rows of 2 KB failed with 53200, while the equivalent `UPDATE` and
`INSERT` ran. Release 1, in which a user could hold 7/8 of the budget, ran it if the target was empty.

**Cause.** A window function over the joined rows detected a second change of one row, and so held all of them.

**Fix.** The writer detects the second change in a sparse bitmap of row IDs
(`test_merge_refuses_a_second_change_of_a_row_after_spilling`). That `MERGE` now reserves under 300 MiB. Its join still holds
one input in memory, as any join does.

**Cost.** The join and the write buffer now run at the same time. With `--query-memory=32MiB`, that refused a `MERGE` of 20 MB
that had run before; from 48 MiB, all tested sizes ran, up to 270 MB.
