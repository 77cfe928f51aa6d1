# F908: A table with many columns of a large domain aborted the primary

- State: fixed
- Test: `tests/cluster/test_definition_limits.py::test_definition_with_its_types_has_a_size_limit`

Found by a model-run test. A statement of 6 KB needed over 2 GiB, and failed an assertion.

**Cause.** A version stores a copy of the type for each column, and its size had no limit.

**Fix.** A commit computes that size without encoding anything, and refuses a definition that grows beyond 64 MiB. A larger one of release 3 can still
change its rows, and shrink.

**Cost.** The error comes at the commit.
