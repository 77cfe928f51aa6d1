# B305: After replicas join, the last moves of key ranges can wait for minutes behind the fill of the larger plan

- State: open
- Test: `tests/unit/capacity_simulator/simulation_test.cpp`
- Priority: 3
- Workaround: None is needed; the former owners keep serving those ranges.

**Found by** the capacity simulator, when [the ranking](../request-ranking.md) changed.

**Symptom.** 150 s after three replicas have joined, 4 ranges are still moving. The former ranking has the same delay with 3 of 6 other seeds.

The test keeps its 150 s for the former ranking, but allows 240 s for the new one, which an independent review judged weaker. Restore 150 s with the fix.

**To try.** Let the fill load moving ranges before newly planned partitions.
