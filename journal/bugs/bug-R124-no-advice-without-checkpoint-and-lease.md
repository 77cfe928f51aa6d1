# R124: A standby without `checkpoint` and `lease` named no remedy

- State: fixed
- Test: `tests/faults/test_restores.py::test_standby_without_checkpoint_and_lease_advises_reincarnation`

**Found by** a model-run test of restores.

**Symptom.** With `checkpoint` damaged and `lease` deleted, the standby did not take over, and logged only that both
were unreadable.

**Cause.** The refusal is intended: only `lease` bounds the truncation if `checkpoint` is damaged (L57).

**Fix.** The message and operations.md advise `reincarnate`, which recovered every commit of that database.

**Cost.** None.
