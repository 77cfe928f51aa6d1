# M62: Concurrent reports leaked the memory budget

- State: fixed
- Test: `tests/cluster/test_memory_release.py::test_refused_growth_of_a_partial_result_releases_the_budget`, `tests/cluster/test_partial_aggregates.py::test_owner_releases_its_reservation_after_a_refused_growth_of_the_result`
- Change: Reports with `GROUP BY` that run short of memory no longer use up `--query-memory` until a restart.

**Found by** a model-run test of the core.

**Symptom.** After some seconds of concurrent reports, 72 MB of 96 MiB stayed reserved without a session, and every
report failed with 53200. Release 1 does not leak. At a cache owner, whose partial aggregates have no account, the
server's own counter wrapped, and it refused the reports of every user.

**Cause.** DuckDB's `MemoryStream` doubles its capacity before the reallocation, and after a refusal frees its block
with that size. The account released more than it held, and its count wrapped.

**Fix.** Each allocation's header holds its size, so no caller's size is trusted, with or without an account.
The finder's script for the owner passes.

**Cost.** 16 bytes for each allocation of DuckDB's allocator.
