# F307: setval after an uncommitted ALTER SEQUENCE survived the rollback

- State: fixed
- Test: `tests/cluster/test_sequence_calls.py::test_setval_after_alter_sequence_belongs_to_the_transaction`

**Found by** a model-run test.

**Symptom.** After a rolled-back migration to `bigint` with `setval(..., 5000000000)`, every `INSERT` failed with 2200H.
A lower value repeated IDs.

**Cause.** The altered definition shares its counter with the committed one, so that other sessions can continue.
`setval` wrote that counter.

**Fix.** Such a `setval` gives the sequence a new counter within the transaction, as `RESTART` does
(`ReplacedCounters`). A refusal would have broken migrations that commit. Replacing the counter in `ALTER SEQUENCE`
itself would repeat the values that other sessions take before the commit.

**Cost.** As after `RESTART`, other sessions use the former counter until the commit.
