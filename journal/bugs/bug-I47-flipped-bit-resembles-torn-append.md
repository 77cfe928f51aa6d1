# I47: The emulator takes a flipped bit for a torn append

- State: fixed
- Test: `tests/unit/store_emulator/segment_store_test.cpp::keeps_contents_or_refuses_to_open_after_any_bit_flip`

**Found by** a model-run test of import and export.

**Symptom.** One bit in `key_size` discarded 10 of 10 objects, and one in a value that ends with
zeros discarded that object.

**Cause.** Both states equal those that an interrupted append leaves.

**Fix.** A record ends with a nonzero byte, and its header repeats `key_size` inverted, in two bytes
that were zero. Records of release 1 are read as before, without this protection until compaction
rewrites them.

**Cost.** One byte and one write for each object of the emulator.
