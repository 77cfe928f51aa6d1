# T65: COMMIT did not report the error of a cursor WITH HOLD

- State: fixed
- Test: `tests/cluster/test_held_cursors.py::test_error_after_the_buffered_rows_prevents_the_commit`

**Found by** a model-run test of clients.

**Symptom.** A transaction committed although its held cursor divided by zero.

**Cause.** PostgreSQL stores the remaining rows at COMMIT. Here the cursor continued on its table versions.

| Option | Result |
|---|---|
| Evaluate the first 1 MiB (release 2) | A later error still followed the commit |
| Refuse a larger cursor | Breaks exports through held cursors |
| Evaluate twice, and discard the first result | Needs no disk, but a volatile function can fail only the second time |
| Store all rows (chosen) | As in PostgreSQL |

**Fix.** Before a transaction proposes its changes, `HeldCursor` runs each new held cursor to its end. It keeps 1 MiB in memory,
and writes the rest to a `SpillFile`, whose space each fetch frees. The query can restart with more memory during its first
1 MiB, as before. After the commit the cursor holds neither a snapshot nor the memory of its query.

**Cost.** The commit takes as long as the query, and holds its locks meanwhile. A replica needs `--spill-dir` too.
