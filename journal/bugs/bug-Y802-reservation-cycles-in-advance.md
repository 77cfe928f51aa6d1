# Y802: A sequence that was changed to NO CYCLE returns to low values at a takeover

- State: fixed
- Test: `tests/cluster/test_sequences.py::test_reservation_does_not_cycle_in_advance`

**Found by** a model-run test.

**Symptom.** After `MAXVALUE 999999999 NO CYCLE` shortly before the former maximum, a new primary returned 33.

**Cause.** The range that was reserved in advance had already cycled. Since the fix of Y104, the next `nextval` kept it.

**Fix.** A range that ends at the limit of a cyclic sequence is used up before the next one is reserved.

**Cost.** The first `nextval` of each cycle waits for a commit.
