# L81: A full disk blocked a drain while a table was updated

- State: fixed
- Test: `tests/unit/residency/fill_scheduler_test.cpp`, `is_full_although_the_largest_unwritten_piece_is_replaced`

**Found by** a model-run test of client histories.

**Symptom.** A drain did not end while one replica had a full disk and one table got an UPDATE every
2 s.

**Cause.** The fix of L33 remembered only the largest piece whose write had failed. Each UPDATE
replaced that piece, which reset the count of failed rounds.

**Fix.** The scheduler remembers every such piece, and resets the count only when none of them is
missing.

**Cost.** None.
