# L92: A damaged first fence prevented every start, `verify` and `reincarnate`

- State: fixed
- Test: `tests/faults/test_restores.py::test_damaged_first_fence_prevents_no_start_and_is_replaced`
- Change: A damaged slot before the checkpoint no longer keeps servers from starting.

**Found by** a model-run test of the operator's tools.

**Symptom.** After one flipped bit in slot 0, servers stayed unready, and `--accept-loss-at-lsn` had no effect.

**Cause.** Every reader begins at slot 0, and failed at an undecodable slot without reading `checkpoint`.

**Fix.** It reads `checkpoint`, and loads the snapshot if that is past the slot. `verify` still reports a damaged
fence, and `reincarnate` replaces it.

**Cost.** One GET after a corrupt read of a slot.
