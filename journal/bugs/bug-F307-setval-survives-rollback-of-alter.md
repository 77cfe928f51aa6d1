# F307: setval after an uncommitted ALTER SEQUENCE survived the rollback

- State: fixed
- Test: `tests/cluster/test_sequence_calls.py::test_setval_beyond_the_committed_bounds_belongs_to_the_transaction`

**Found by** a model-run test.

**Symptom.** After a rolled-back migration to `bigint` with `setval(..., 5000000000)`, every `INSERT` failed with 2200H.
A lower value repeated IDs.

**Cause.** The altered definition shares its counter with the committed one, so that other sessions can continue.
`setval` wrote that counter.

**Fix.** A position beyond the committed end gets a new counter within the transaction, as `RESTART` does
(`ReplacedCounters`). Any other move forward writes the shared counter, and a move back fails with 0A000. A first fix
replaced the counter for every such `setval`, which repeated the values that other sessions took before the commit
(H702).

**Cost.** A move back must follow the commit, or use `RESTART`. A rolled-back move forward within the committed bounds
leaves a gap, which PostgreSQL does not.
