# R60: `--accept-loss-at-lsn` accepted more loss than the refusal named

- State: fixed
- Test: `tests/faults/test_restores.py::test_accepted_loss_covers_no_object_that_is_lost_later`
- Change: `reincarnate --accept-loss-at-lsn` gives up only the tables that its refusal named.
- Upgrade: Pass `--accept-loss-at-lsn` exactly as the refusal prints it. If tables are damaged, its value is now `LSN:CHECKSUM`.

**Found by** a model-run review, as a lead.

**Symptom.** The option from a refusal that named only a fence, or one table, also gave up a table that was damaged
afterwards.

**Cause.** Missing objects do not change the LSN.

**Fix.** If tables are damaged, the value includes a checksum of their IDs, of which of them are dropped, and of the
number of problems. Otherwise the LSN determines what remains.

**Cost.** None.
