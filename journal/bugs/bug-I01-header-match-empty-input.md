# I01: `HEADER MATCH` accepts empty input

- State: fixed
- Test: `tests/cluster/test_copy.py::test_input_is_read_as_postgres_reads_it`
- Change: `COPY ... HEADER MATCH` refuses empty input with 22P04, as PostgreSQL does.

**Found by** a model-run test of import, export and the tools.

**Symptom.** The 0-byte file of a failed export gave `COPY 0`, and the exchange that followed
emptied the month.

**Cause.** The header was checked inside the loop over lines.

**Fix.** The first chunk must have a line before its end or its end marker. The test compares with
PostgreSQL. Plain `HEADER` accepts empty input, as it does there.

**Cost.** None.
