# G601: The fence of a stalled candidate could replace an acknowledged slot

- State: fixed
- Test: `models/replacement.pml`

Found by the Spin model that was written for F701. With three epochs, the model lost an acknowledged commit. Epoch 3 writes its fence, and a late
COMMIT of epoch 1 replaces it. The stalled candidate of epoch 2 only then reads the log, and sends its fence for the next slot. Epoch 3 appends there
after its checkpoint, and the late fence replaces that slot.

**Cause.** A candidate wrote its fence as long as it had not seen a successor. That slot is not contested for the successor, so no checkpoint covers
it.

**Fix.** A candidate writes its fence only if its lease is still valid when its read of the log ends. Every successor then reads at least as far, and
contests or covers that slot.

**Cost.** A candidate whose renewals have no reply reads the log again before its fence.

**Test.** `models/replacement.pml`, which fails with `WITHOUT_VALID_LEASE_BEFORE_FENCE`. No test on real processes has the two late writes and the two
takeovers.
