# F903: A referential action ran with the caller's privileges

- State: fixed
- Test: `tests/cluster/test_acting_role.py::test_default_of_an_action_lacks_the_privileges_of_the_caller`

Found by a model-run test. A user with only `REFERENCES` could make a superuser's `DELETE` call `setval` or `pg_terminate_backend`, through a default
or `CHECK` of its own table.

**Cause.** `run_action` used the owner for one check of privileges, and ran the change in the caller's context.

**Fix.** The action's context has the owner as its current role. `is_role_fixed` keeps it when a wait for a lock renews the authorization.

**Test.** `tests/cluster/test_acting_role.py::test_default_of_an_action_lacks_the_privileges_of_the_caller`,
`test_check_of_an_action_lacks_the_privileges_of_the_caller`, `test_action_runs_as_the_owner_also_after_a_wait`
