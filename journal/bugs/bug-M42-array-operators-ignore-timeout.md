# M42: &&, @> and LIKE used a core long after the timeout

- State: fixed
- Test: `tests/cluster/test_memory_release.py::test_timeout_ends_a_comparison_with_a_long_array`
- Change: `&&`, `@>` and a long `LIKE` pattern with `_` stop at a timeout or a cancel request.

**Found by** a model-run stress test.

**Symptom.** A core stayed busy for 3 to 18 s after 57014.

**Cause.** DuckDB evaluated them for 2,048 rows without a check for interruption.

**Fix.** Patch 36 checks for each row. A pattern of over 16 bytes that searches and has an
underscore uses our matcher.

**Cost.** Those patterns are not pushed down to the scan.
