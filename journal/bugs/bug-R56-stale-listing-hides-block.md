# R56: `reincarnate` took the listing of a deleted block as the block

- State: fixed
- Test: `tests/faults/test_restores.py::test_deleted_block_that_listings_still_show_is_refused`

**Found by** a model-run test of restores and replication.

**Symptom.** Directly after a restore in place, it accepted a backup that lacked a block.

**Cause.** A listed key with the expected size counted as proof of existence.

**Fix.** It also reads the last byte of each listed block and index by exact key.

**Cost.** One more GET for each block and index in `reincarnate`.
