# Y503: nextval of a column overtakes the lastval of earlier rows

- State: fixed
- Test: `tests/cluster/test_sequence_calls.py::test_write_for_one_row_is_ordered_with_the_reads_of_other_rows`

**Found by** a model-run test.

**Symptom.** `SET number = nextval(series), label = lastval()` stored the value of the last row in each label.

**Cause.** That of Z303. A write with a variable argument also concerns a sequence in only some rows.

**Fix.** Beside a read, such a write gets one row at a time.

**Cost.** That of Z303.
