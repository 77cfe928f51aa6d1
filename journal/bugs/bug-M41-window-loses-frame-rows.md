# M41: A window aggregate with a tracked state omitted rows of its frame

- State: fixed
- Test: `tests/cluster/test_window_frames.py::test_aggregates_with_heap_states_match_postgres`

**Found by** a model-run stress test of the fix of M04.

**Symptom.** `min(g::text) OVER (ORDER BY g)` gave 17 from the 17th row on. No release had this.

**Cause.** The wrapper skipped sources without a state before it created the targets. A segment tree
chains states within one call, so a source can be an earlier target. No test had such a frame of
over 16 rows.

**Fix.** The targets are created first. The test compares each kind of tracked aggregate with
PostgreSQL over long frames of each kind.

**Cost.** None.
