# A106: a shortage of descriptors deleted intact resident files

- State: fixed
- Test: `tests/unit/cache/resident_store_test.cpp`, `keeps_intact_pieces_during_a_shortage_of_descriptors`
- Change: `EMFILE`, `ENFILE` and `ENOMEM` cause a miss or a retry, and no loss.

**Found by** a model-run test.

**Symptom.** During a connection storm, one report deleted all 20 block files of its table.

**Cause.** `ResidentStore` took every failed read for a lost file. The fill likewise took every failed write for a full disk,
which evicted unplanned pieces, and ended the move of a range before its copy was complete.

**Fix.** `read_file` alone decides from the error number whether a file is lost. The fill repeats a write or a listing of blocks that failed in a shortage.

**Cost.** None.
