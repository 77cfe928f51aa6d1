# R02: A flipped bit in a listing or a deletion result deleted a live object

- State: fixed
- Test: `tests/store_contract/amazon_behavior_test.cpp::repeats_a_listing_with_a_key_outside_its_prefix`
- Change: A corrupt reply to a listing or a deletion no longer makes the primary delete a live object.

**Found by** a model-run test of the log.

**Symptom.** A committed block or the current table version was deleted, and every read of the table gave
40001.

**Cause.** These replies have no checksum, and the collector deleted the keys that they named.

**Fix.** The store client rejects and repeats a page with a key outside the requested prefix. Within its
prefix, each sweep decides by the key alone, so a corrupt key there is garbage too. If a deletion result names
a key that was not requested, the whole batch counts as failed
(`returns_only_requested_keys_from_a_deletion`). `reincarnate` reads a listed upload before it records its
epoch.

**Cost.** None.
