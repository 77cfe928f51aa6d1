# F007: benchmark_lookups.py divided by zero

- State: fixed
- Test: `scripts/benchmark_lookups.py --tables queries`

**Found by** a model-run test.

**Symptom.** `--tables queries` ended with `ZeroDivisionError`.

**Cause.** On the table with daily partitions, PostgreSQL can complete no query within the measured second.

**Fix.** A run continues until it contains an execution.

**Cost.** None.
