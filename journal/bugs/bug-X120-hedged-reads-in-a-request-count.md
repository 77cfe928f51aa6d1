# X120: A test of the index counted hedged requests

- State: fixed
- Test: `tests/cluster/test_partition_index.py::test_cold_lookup_takes_one_page_and_one_row_group`

**Found by** a model-run test of the full suite on a busy machine.

**Symptom.** One lookup took 4 GETs, with a limit of 3. Its only row group was read twice.

**Cause.** Reads of over 15 ms turn hedging on, which duplicates them by design. The test means to count distinct
reads.

**Fix.** Its cluster has `--hedge-share=0`, like that of the format 1 indexes. The limits and the workload are
unchanged.

**Cost.** None.
