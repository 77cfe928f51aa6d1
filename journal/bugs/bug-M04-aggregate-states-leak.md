# M04: A GROUP BY that was not read to its end leaked its states

- State: fixed
- Test: `tests/cluster/test_memory_release.py::test_frees_states_of_groups_that_are_not_read`
- Change: A `GROUP BY` that ends early, by `LIMIT`, a closed cursor or an error, no longer leaks memory, and the states of all aggregates count towards `--query-memory`.

**Found by** a model-run stress test.

**Symptom.** 2.1 GiB stayed resident after 54 statements. Once `max(text)` counted towards the
budget, the leak made later statements fail with 53200 instead.

**Cause.** DuckDB's hash aggregate destroys a state only when it scans or combines it.

**Fix.** `aggregate_tracking.cpp` wraps every aggregate that has a destructor. DuckDB holds only a
pointer, and a store owns the states, counts their heap memory, and destroys what remains when the
statement ends. Patch 30 adds the hook. We rejected completing DuckDB's destructors: rows move
between five collections, and an error within a repartitioning leaves some in two of them and some
in none.

**Cost.** 16 bytes and one indirection for each such state. Sums, counts and numeric extrema of
ordinary columns have no destructor, and are unchanged. `max(text)` over 200,000 groups takes 1,910
ms of CPU time against 984 ms in release 1 (one run, on a loaded machine).
