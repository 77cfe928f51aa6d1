# Y105: nextval gets the error of a reservation under another definition

- State: fixed
- Test: `tests/cluster/test_sequences.py::test_widened_sequence_ignores_the_errors_of_other_sessions`

**Found by** a model-run test.

**Symptom.** After `ALTER SEQUENCE ... AS bigint`, its transaction got the 2200H of other sessions.

**Cause.** That of F309: the caller awaited the write in progress, and took its result.

**Fix.** A caller with another definition awaits only the end of that write.

**Cost.** None.
