# L32: A nearly full cache disk still blocked a drain

- State: fixed
- Test: `tests/unit/residency/fill_scheduler_test.cpp`, `is_full_while_only_smaller_pieces_can_be_written`

**Found by** a model-run test of histories under faults, in the fix of L20.

**Symptom.** The drain did not end while a small table changed.

**Cause.** Each successful write of a small piece reset the count of failures.

**Fix.** Only a piece of at least the failed size resets it.

**Cost.** None.
