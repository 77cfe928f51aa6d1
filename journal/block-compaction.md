# Compaction of block slices

**Problem.** After 5,000 corrections, a cold scan of a partition took 106 requests in place of 11, and 51 MB in place of
38 ([block slices](block-slices.md)). But merging a block copies 4 MB, which the pool must fetch and the history must keep.

| Rule | Consequence |
|---|---|
| Merge each sliced block (not built) | Scattered corrections cost 4 MB each, as in release 2 |
| Merge from a number of files (not built) | With 4 files, 1.3 MB for each correction. With 12, many blocks never qualify |
| Merge while corrections arrive (not built) | At 20 a second, ten blocks have their 16 files again within 8 s |
| Merge in an idle partition, what the removed files and bytes pay for (chosen) | A correction adds one file and one replaced row group of about 20 KB, so it causes at most about 210 KB of copies |

A partition that never pauses for 30 s keeps the writer's bounds: 16 files for each block, and twice the bytes.

**Finding the work.** A job sees only the partition's record, and reading all manifests after each takeover is too
much. The writer therefore marks a manifest's entry. The mark is a summary of the unused column ID 0, because the entries
of format 2 have no room for a new field, and no reader looks for that ID.

**Not merged.** A block whose columns differ from the definition, until its next change rewrites it. An indexed table
without a primary key, whose index entries name the newest file.
