# Z101: The first primary after `reincarnate` follows its wrong clock

- State: fixed
- Test: `tests/faults/test_history_clocks.py::test_first_primary_of_an_incarnation_continues_the_time`

**Found by** a model's reading of the code, and then reproduced.

**Symptom.** After a promotion or a restore, a primary whose clock was behind dated its commits early, so `AS OF` a
time before the promotion included them. This is H805 again.

**Cause.** The lease of a new incarnation had neither the served time nor the trust in the store's clock.

**Fix.** `reincarnate` passes both on. A backup's lease has neither, so the command also compares its own clock with
the store's.

**Cost.** None. If the clock of the machine that promotes a backup is wrong too, no majority exists, as for a new database.
