# R07: The emulator discards confirmed writes after a flipped bit

- State: fixed
- Test: `tests/tools/test_store_emulator_recovery.py::test_ignores_a_flipped_bit_in_a_deleted_object_and_refuses_one_in_a_live_object`
- Change: The store emulator refuses to start on a damaged segment instead of truncating it.

**Found by** a model-run test of the operator's tools.

**Symptom.** One bit in a deleted object lost 77 of 89 objects without a message.

**Cause.** The first invalid record of the last segment counted as a torn tail, at any offset.

**Fix.** A record is torn only if the file ends inside it, or only zero-filled sectors remain. The
value of a deleted record is not checked. The deletion field has no checksum, so one bit deleted an
object; its marker now differs from 0 in six bits, except in records of release 1. A unit test flips
bits in every byte. Its predecessor simulated a torn write by zeroing one confirmed byte, and now
zeroes sectors.

**Cost.** A power loss that persists the sectors of an unconfirmed write out of order needs a manual
truncation.
