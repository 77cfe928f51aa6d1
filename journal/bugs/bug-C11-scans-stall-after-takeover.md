# C11: Scans stalled after the loss of the primary

- State: fixed
- Test: `tests/unit/pool_simulator/simulation_test.cpp`, seed 9446

**Found by** the pool simulator.

**Symptom.** One of 20,000 seeds failed its convergence check.

**Cause.** A scan was admitted only while half of the lookups' burst was unused. With a low rate and
a large burst, that took many seconds.

**Fix.** Background requests leave the lookups at most one second of tokens
(`kMaxLookupReservePeriod`).

**Cost.** None.
