# R63: A damaged slot was not named, and a damaged block was accepted

- State: fixed
- Test: `tests/faults/test_restores.py::test_object_with_a_flipped_bit_is_refused_by_name`
- Change: Errors name a damaged log slot, and `reincarnate` checks the checksum of every object up to 1 MiB.

**Found by** a model-run test of the operator's tools.

**Symptom.** The operator could not tell which slot to delete. `reincarnate` accepted a damaged block of the users.

**Cause.** The error lacked the key. Of a block with the expected size, only the last byte was read.

**Fix.** The error names the key. Blocks and indexes up to 1 MiB are read in full; `verify`, which the procedure
runs next, checks the larger ones.

**Cost.** `reincarnate` reads more bytes, in as many requests.
