# F610: A purge misses a parent after the loss of a history segment

- State: fixed
- Test: `tests/cluster/test_merged_index.py::test_purge_finds_the_former_parent_after_the_loss_of_the_detach`

**Found by** a model-run test.

**Symptom.** The key stayed in the parent's merged index.

**Cause.** The lost commits took their transfers with them.

**Fix.** Their release sets `has_lost_transfers`. The next purge then treats each table as connected, and
clears the flag.

**Cost.** That one purge reads all metadata, and ends the history of each table with a stale merged segment.
Notices name them.
