# F608: The purge of an expired table misses its former parent

- State: fixed
- Test: `tests/cluster/test_merged_index.py::test_purge_of_an_expired_table_finds_its_former_parent`

**Found by** a model-run test.

**Symptom.** The purge gave 42P01, and that of an empty table of the name left the key in the parent's merged
index.

**Cause.** A table left its transfer group when its drop was released.

**Fix.** The log's state keeps a `TableLink` for each released drop: the hash of the name, and a member of the
group. The purge of that name succeeds, and reaches the group's stale merged segments.

**Rejected.** A Bloom filter never forgets, but a false positive would end an unrelated history. Merging again
after each expiry costs as much as after each exchange.

**Cost.** Up to 1.5 MB in memory and in a checkpoint. After 65,536 further links, the name is unknown again
and gives 42P01.
