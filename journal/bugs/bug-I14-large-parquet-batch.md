# I14: Import aborts on a Parquet batch above 4 GiB

- State: fixed
- Test: `tests/unit/transfer/parquet_source_test.cpp::bounds_the_bytes_of_a_batch`
- Change: Import reads Parquet files with large values in batches of about 8 MiB.

**Found by** a model-run test of import, export and the tools.

**Symptom.** SIGABRT for 8,192 values of 540 kB.

**Cause.** A batch was bounded only by its row count.

**Fix.** Conversion stops at 8 MiB and resumes in the next call. Arrow's batch size follows the row
groups' average row size.

**Cost.** None.
