# M05: Small requests took gigabytes outside the budget

- State: fixed
- Test: `tests/cluster/test_amplified_requests.py::test_refuses_lookup_that_repeats_a_long_column`
- Change: Array parameters, array slices, repeated columns, COPY output, compressible rows and rewrites after `ADD COLUMN` stay within `--query-memory`, and an error's message is cut at 32 KiB.

**Found by** model-run tests of clients, storage and stress.

**Symptom.** One statement raised the resident memory by 1 to 3 GiB with a budget of 64 to 256 MiB.

**Cause.** Memory was reserved after its allocation, by a stored size, or not at all.

**Fix.** Parameters, result rows, COPY chunks and the decoding of scans run within an
`AllocationGuard`, which their loops check. Lookups reserve the size that the page headers state
before they decode, and leave a result column of over 64 MiB to the general path, so they cannot
reach the 4 GiB assertion of `ColumnVector`. Patch 31 makes list copies use the allocator. A refused
COPY chunk is encoded again alone before the statement fails. COPY FROM reserves its volatile
defaults, which took 2.4 GiB in a further probe.

A rewrite merges a block in steps of 32 MiB of added columns; refusing it would have made the table
impossible to update. Large rewrites that the budget does not cover take turns across transactions
(`rewrite_throttle_test.cpp`).

**Cost.** A lookup that reads a row group parses the page headers of its text columns twice. Up to 4
MiB of row groups in each read are not reserved, so that lookups continue when the budget is
exhausted.
