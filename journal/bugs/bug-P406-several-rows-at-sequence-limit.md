# P406: Two rows at the limit make RESTORE exhaust a sequence

- State: fixed
- Test: `tests/cluster/test_restore_sequence_copies.py::test_restore_ignores_isolated_rows_near_the_limit`

**Found by** a model-run test. No release has it: the fix of J705 caused it, and that of Y801 covered one row.

**Symptom.** With the IDs 1, 2, `maximum - 1` and `maximum`, a restore across a corrected `setval` to the limit exhausted
the sequence again, or failed for `bigint`.

**Cause.** The restore took each ID but the limit itself for a generated one.

**Fix.** IDs in the last 1/1024 of the range count only if the 1/1024 before it has an ID too. The rule of Y801 is the same
with a margin of one step, and applies next.

**Rejected.** Ignoring the consecutive IDs that end at the limit: a full table with one deleted row would repeat IDs.

**Cost.** If the rows have really reached the limit of `bigint`, the restore still fails with 2200H.
