# R09: Deleting `lease` gave two primaries

- State: fixed
- Test: `tests/faults/test_lease.py::test_lost_lease_is_replaced_only_after_its_validity`
- Change: Deleting `lease` no longer causes a stale read on the primary.

**Found by** a model-run test of the operator's tools.

**Symptom.** The standby committed at once, and a session on the old primary read the old value.

**Cause.** An absent lease counted as released.

**Fix.** Unless the database is new, an absent lease must stay absent for one period. The simulator's
`LostLeaseIsReplacedWithoutTwoPrimaries` checks freshness through it.

**Cost.** One lease period without writes after such a deletion.
