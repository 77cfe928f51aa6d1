# J105: A purge leaves the blocks of a manifest whose loss only the collector has met

- State: partly fixed
- Test: `tests/cluster/test_purge_orphans.py::test_purge_erases_the_blocks_of_a_manifest_that_the_collector_has_missed`

**Found by** a model-run test.

**Symptom.** With `--history-retention=0`, a purge succeeded after the loss of a manifest and a `TRUNCATE`, and the
blocks stayed.

**Cause.** Only a release and a recovery point record that orphans can exist.

**Fix.** Without a history, every purge searches for orphans. The search skips the queued garbage. A purge that
fails on a damaged object names `fenceline verify`.

**Rejected.** Listing the queued garbage again kept it in a backup for the whole retention. A flag from the
collector comes too late for a purge within that period, and the collector cannot tell a lost object from one that
a purge or its own earlier attempt has deleted. A search in every purge would list the whole bucket under the
default settings too.

**Cost.** Without a history, each purge lists the bucket. Open: with a history, a loss that stays unnoticed until
its version has expired still leaves orphans, which `verify` lists. The test has that expected failure.
