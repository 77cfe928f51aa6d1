# W07: The wait for `min_lsn` ignored cancellation, and CREATE INDEX its timeout

- State: fixed
- Test: `tests/cluster/test_cancellation.py::test_interrupts_a_wait_for_a_position`
- Change: `CREATE INDEX` ends at `statement_timeout`.

**Found by** a model-run test of recorded histories.

**Symptom.** A canceled statement waited for all of `replay_timeout`. An index was built in 330 ms despite a
timeout of 20 ms.

**Cause.** Neither checked for an interruption.

**Fix.** The wait checks every 50 ms. Each read of a block, each written object, each batch of inserted rows
and the end of each DDL statement check too. The waits of the sorter, the loader and the rewrite throttle
remain: each awaits one bounded step of the same statement, whose own reads and writes are interruptible.

**Cost.** None.
