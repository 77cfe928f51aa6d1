# R03: An acknowledged row of 385 MB could never be read or deleted

- State: fixed
- Test: `tests/faults/test_long_rows.py::test_reads_and_deletes_a_row_whose_transfer_outlasts_the_store_timeout`
- Change: Rows of hundreds of megabytes, and their neighbours, can be read and deleted, including those that release 1 stored.

**Found by** model-run tests of the log, storage and stress.

**Symptom.** Each statement that needed the row's row group failed with 40001 after 4 s.

**Cause.** A store read had 4 s whatever its size.

**Fix.** Reads, uploads, cache fills and `verify` get at least 1 s for each 2 MiB. An extent of over
32 MiB is read from the store without a peer, whose channel holds 128 MiB, and without a hedge. A
new row of over 1 MiB gets its own row group.

**Cost.** In a store outage, a statement that needs over 8 MiB in one read waits longer than 4 s.
