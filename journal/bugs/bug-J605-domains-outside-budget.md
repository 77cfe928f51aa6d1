# J605: Domains were outside the memory budget and the version cache

- State: fixed
- Test: `tests/cluster/test_long_definitions.py::test_uncommitted_domains_count_towards_the_budget`

Found by a model-run test. 1,400 domains with 900 KB of checks each took 2.8 GiB, committed or not.

**Cause.** The size of a definition omitted all user types, also the one that it declares.

**Fix.** It counts that type, and each column's type of 128 KiB or more.

**Cost.** Tables that share such a large type count it several times, so fewer of their versions are cached.
