# L33: A drain ended early after a full disk had recovered

- State: fixed
- Test: `tests/unit/residency/fill_scheduler_test.cpp`, `is_not_full_once_the_unwritten_piece_has_no_demand`

**Found by** a model-run test of concurrent writers and drains, in the fix of L32.

**Symptom.** The drain returned before the next owners had their copies.

**Cause.** A replica counted as full until it wrote a piece as large as the failed one, even if that
was dropped.

**Fix.** It counts as full only while the largest failed piece is still missing.

**Cost.** None.
