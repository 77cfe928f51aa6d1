# M01: A GROUP BY beyond the memory budget aborted the server

- State: fixed
- Test: `tests/cluster/test_memory_queue.py::test_ends_statement_whose_cleanup_exceeds_the_budget`

**Found by** a model-run stress test.

**Symptom.** SIGABRT when a statement with `max(text)` ended while the budget was exhausted.

**Cause.** DuckDB's destructors allocate vectors, and our allocator threw there.

**Fix.** Allocations of up to 64 KiB overdraw the budget, and the statement fails at its next step.
By reading, the hash table's destructor also visited states that a failed append had not
initialized, so it no longer destroys any; see M04.

**Cost.** A statement can overdraw the budget by its small allocations within one task.
