# M06: Refused statements lowered the engine's memory limit

- State: fixed
- Test: `tests/cluster/test_memory_release.py::test_refused_statements_leave_the_whole_budget_to_later_ones`
- Change: Statements that fail with 53200 no longer reduce the memory of later ones.

**Found by** a model-run stress test.

**Symptom.** An idle server refused a small report with "255.8 MiB/256.0 MiB used" until its
restart.

**Cause.** DuckDB's buffer allocator counted the bytes, and did not undo that when our allocator
threw.

**Fix.** Patch 32 keeps the count only after the allocation or reallocation has succeeded. The other
reservations of its buffer manager are released by destructors.

**Cost.** None.
