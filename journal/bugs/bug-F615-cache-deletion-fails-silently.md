# F615: A purge is counted although cache files could not be deleted

- State: fixed
- Test: `tests/cluster/test_purge_scope.py::test_purge_is_counted_only_after_the_cache_files_are_deleted`

**Found by** a model-run test.

**Symptom.** With a read-only cache directory, the metric rose, and the files stayed.

**Cause.** The cache ignored the error, and forgot the file.

**Fix.** `remove_cache_file` remembers the path, and the eraser repeats the deletions before it counts. The
file `purge-count` now also names the incarnation, because a restored database repeats the numbers.

**Cost.** After the upgrade, a server of a database that has had a purge erases its on-demand cache once.
