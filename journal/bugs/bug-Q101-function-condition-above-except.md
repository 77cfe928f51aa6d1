# Q101: A condition with a function call did not reach the inputs of EXCEPT

- State: fixed
- Test: `tests/cluster/test_except_conditions.py::test_condition_with_function_call_reduces_memory_use`

**Found by** a model-run test of query plans. It was a regression of the fix of Q99, and no release has it.

**Symptom.** With `date_trunc('month', day) = ...` on its result, an `EXCEPT` hashed all 36 partitions and failed
with 53200 at 256 MiB.

**Cause.** The patch for Q99 kept fallible conditions above `EXCEPT`, and each of Fenceline's functions counts as
fallible.

**Fix.** The patch is removed. No narrower rule is exact, since `date_trunc`, `extract` and `to_char` can fail too.

**Cost.** Q99 is open again.
