# L93: `verify` listed live objects as orphans

- State: fixed
- Test: `tests/faults/test_restores.py::test_upload_of_an_open_transaction_is_no_orphan`
- Change: `verify` counts the uploads of open transactions as `uncommitted`, and lists no orphans if the log or a table's metadata is incomplete. `reincarnate` names every problem when it refuses.
- Upgrade: The last line of `verify` has the new field `uncommitted` before `awaiting_collection`.

**Found by** a model-run test of the operator's tools.

**Symptom.** The uploads of an open transaction were orphans, and so was every object of a bucket without `checkpoint`.
`reincarnate` referred to `verify` for a missing block, which `verify` could not find in that bucket.

**Cause.** Every object that the readable log neither referenced nor recorded as garbage counted as an orphan.

**Fix.** While a primary renews `lease`, the objects of its possibly open transactions are counted separately. An
incomplete log, or an unreadable version, map page or manifest, gives no orphans
(`test_block_of_a_missing_table_version_is_no_orphan`). `reincarnate` prints its own problems
(`test_incomplete_log_gives_no_orphans_and_a_list_of_all_losses`). A primary that renews no lease for 10 s cannot be
told from a dead one, so its uploads are still listed.

**Cost.** None.
