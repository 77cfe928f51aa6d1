# X01: A replica filled from the store before it knew its peers

- State: fixed
- Test: `tests/cluster/test_resident_data.py::test_copies_damaged_pieces_from_the_other_owner`

**Found by** CI.

**Symptom.** The test failed now and then, because pieces came from the store instead of a peer.

**Cause.** The residency plan can arrive before the list of members.

**Fix.** The filler waits for the list. Release 1 has no filler.

**Cost.** None.
