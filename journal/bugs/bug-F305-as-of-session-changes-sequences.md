# F305: A session with fenceline.as_of could change sequences

- State: fixed
- Test: `tests/cluster/test_sequence_calls.py::test_session_that_reads_the_past_cannot_change_a_sequence`

**Found by** a model-run test.

**Symptom.** `setval(sequence, max(id))` took the maximum from the past and rewound today's sequence, so IDs repeated.

**Cause.** `get_allocator` tested only whether the transaction is read-only.

**Fix.** It also fails with 25006 while `fenceline.as_of` is set.

**Cost.** None.
