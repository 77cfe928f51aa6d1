# F108: A statement that ran again read the `lastval()` of its own first run

- State: fixed
- Test: `tests/cluster/test_statement_restarts.py::test_second_run_reads_the_sequence_values_of_the_session`

**Found by** a model-run test.

**Symptom.** An upsert that stored `lastval()` and also drew a value stored that value if it had waited for its row.

**Cause.** A restart discarded the rows of a run, but not the session's sequence values.

**Fix.** Each run has its own handle to the values, which can undo what it has recorded, and ignores a query thread that outlives the run. `SessionEffects` discards it before each kind of further run: after a conflict, for memory, and for a larger limit of `SKIP LOCKED`.

**Cost.** One allocation for each write.
