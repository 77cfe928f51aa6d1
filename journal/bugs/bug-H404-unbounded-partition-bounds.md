# H404: The bounds of a partition have no size limit

- State: fixed
- Test: `tests/cluster/test_long_definitions.py::test_value_of_a_bound_has_a_size_limit`
- Change: A value in a partition bound is limited to 8 KiB, and all bounds of a table to 32 MiB.

**Found by** a model-run test.

**Symptom.** A statement of under 1 KB with 32 values of `repeat('a', 10000000)` grew the primary by 2.7 GiB.

**Cause.** Bounds are expressions whose values go to the partition map, and only the definition had a limit.

**Fix.** Each value, the running total of a list, and the total of the table are checked when a partition is added.

**Cost.** A table of release 3 with larger bounds works, but gets no further partition. Adding one to a map of over 32
MiB reads all its records.
