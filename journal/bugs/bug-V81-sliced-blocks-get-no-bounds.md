# V81: A background build gave sliced blocks no bounds

- State: fixed
- Test: `tests/cluster/test_concurrent_index.py::test_build_gives_bounds_to_the_small_manifests_of_sliced_blocks`

**Found by** a model-run test of background index builds.

After 150 scattered corrections of 30 million rows, `CREATE INDEX CONCURRENTLY` on an ascending
column left a range query reading 45 MB. After a plain `CREATE INDEX` it read 16 KB.

**Cause.** A step skipped the bounds if its blocks were in more than 16 manifests, which only a
concurrent bulk insert could cause while a manifest had 64 blocks. Slices halve manifests to 24 KiB.

**Fix.** The step skips them only if the manifests have also grown to four times the size that it read.
Ending each step at 16 manifests was rejected, because an `UPDATE` during the step can divide them.

**Cost.** A step can replace up to about 256 small manifests under the lock, of the same total size.
