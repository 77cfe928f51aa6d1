# A110: The default memory budget ignores `memory.high`

- State: fixed
- Test: `tests/unit/common/memory_budget_test.cpp`
- Change: `read_memory_capacity`

**Found by** a model-run test.

**Symptom.** Under a `memory.high` of 4 GiB, the default `--query-memory` followed the machine's memory.

**Cause.** Only `memory.max` was read.

**Fix.** The lowest of both files, in the control group and its ancestors, applies.
