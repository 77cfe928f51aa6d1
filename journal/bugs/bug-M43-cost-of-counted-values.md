# M43: max(text) was slow, and a 4 MB array was refused

- State: fixed
- Test: `tests/cluster/test_memory_release.py::test_returns_a_long_array_within_a_small_budget`

**Found by** a model-run stress test of the fixes of M04 and M05.

**Symptom.** `max(memo)` over 200,000 groups took 3.7 times release 1's CPU time, and an array of
600,000 integers gave 53200 with a budget of 96 MiB. No release had either.

**Cause.** Each string was reserved separately, under a mutex of its statement. An array was
converted through one DuckDB value for each element, all at once.

**Fix.** With patch 37, strings of up to 1 KiB come from `operator new`, which the store of M04
counts once for each vector. Arrays are formatted one element at a time.

**Cost.** See M04.
