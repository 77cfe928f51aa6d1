# R42: A live copy in the documented order was refused

- State: fixed
- Test: `tests/faults/test_restores.py::test_copy_in_the_documented_order_is_accepted_although_checkpoints_pass`

**Found by** a model-run test of the operator's tools.

**Symptom.** `reincarnate` reported missing slots if a checkpoint fell between two pages of the copy's
listing.

**Cause.** One listing reaches `snapshots/` after `log/`, so the copy had a snapshot beyond its log.

**Fix.** The procedure lists `snapshots/`, `log/` and `objects/` in this order. The check stays, because the
same state results from lost slots.

**Cost.** None.
