# J211: Overlapping imports into two tables refuse every later one

- State: fixed
- Test: `tests/cluster/transfer/test_import_proof.py::test_batch_that_spans_the_entry_of_another_table_is_its_own`

**Found by** a model-run test.

**Symptom.** A batch was open while another table imported a newer file. Each later import of that file was
refused.

**Cause.** Batches were counted by their start, and commits by their end.

**Fix.** That of [J201](bug-J201-shared-commit-hides-copy.md), which counts nothing.

**Cost.** That of J201.
