# R72: A former primary accepted a slot that it wrote in place of a discarded fence

- State: fixed
- Test: `tests/unit/log/log_reader_test.cpp::stops_if_own_slot_is_absent_from_history_of_successor`
- Change: A former primary whose slot lands after a restore has removed its successor's fence exits with status 3, instead of acknowledging the commit or failing an assertion.

**Found by** the protocol simulator, in 2 of 200,000 seeds.

**Symptom.** In one seed the commit was acknowledged. In the other, the server had already applied the fence, and
aborted.

**Cause.** The writer took its own bytes as proof that it had not been fenced, and a successor's `checkpoint` as
the reason why the previous slot was missing.

**Fix.** If `checkpoint` has a later epoch, the next slot must be a fence that continues the written one. The
pipeline stops if the server has applied a fence at or before its slot.

**Cost.** One GET after a slot write that outlasts a takeover.
