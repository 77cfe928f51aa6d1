# J904: A domain took twice its counted size

- State: fixed
- Test: `tests/cluster/test_long_definitions.py::test_uncommitted_domains_count_towards_the_budget`

Found by a model-run test. 639 domains of 0.9 MB took 1,358 MiB, where 1,104 are documented.

**Cause.** The table of interned types keeps each one's serialized form as its key, which the fix of J605 did not count.

**Fix.** A definition that declares a type counts twice.

**Cost.** Once the types exceed the cache of versions, the tester's `CREATE DOMAIN` took 1.5 s instead of 0.1 s.
