# A111: One EAGAIN from io_uring_enter disables the ring of an I/O thread

- State: fixed
- Test: `tests/unit/cache/piece_files_test.cpp`, `uses_the_ring_again_after_failed_submissions`
- Change: A failed submission affects only its own read, and is logged once

**Found by** a model-run test.

**Symptom.** Until a restart, the thread's reads used the four blocking threads and the page cache. Answers stayed right.

**Cause.** The refused entry stayed in the submission queue, and referred to a buffer that was freed. `ReadRing` therefore never submitted again.

**Fix.** The entry becomes a no-op, which the next submission takes along.

**Cost.** Where a filter always refuses `io_uring_enter`, each read makes that one call in vain.
