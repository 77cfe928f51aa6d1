# F907: Domains whose constraints cast to each other overflowed the stack

- State: fixed
- Test: `tests/cluster/test_definition_limits.py::test_constraints_of_domains_count_as_nesting`

Found by a model-run test. A chain of 741 domains, or a cycle after a rename, ended the server with SIGSEGV.

**Cause.** `check_domain_value` recursed without counting levels.

**Fix.** The depth of each constraint adds to that of the statement, as that of a view does, so a chain or a cycle ends with 54001.
