# Q40: A lookup with concurrent index scans loses rows

- State: fixed
- Test: `tests/unit/catalog/lookup_usage_test.cpp::LookupUsageTest.StaysExceededWhenAnotherScanRaisesTheLimit`
- Change: A lookup that reaches its row group limit during concurrent index scans no longer returns too few rows.

**Found by** a model-run test of queries.

**Symptom.** A LATERAL join for 100 invoices sometimes returned 114 to 155 of its 200 rows, without an error.

**Cause.** Scans stop early once the execution exceeds its limits. The limit on row groups grows with the
partitions and key ranges, so scans that resumed later could raise it again, and the truncated scans became
the result.

**Fix.** `exceeds_limits` remembers that it was true, so the execution always goes to the general engine.

**Cost.** One store for each check on the lookup path.
