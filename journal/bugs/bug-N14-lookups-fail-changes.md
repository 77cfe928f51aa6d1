# N14: Lookups on a replica make changes on an idle primary fail

- State: fixed
- Test: `tests/cluster/test_request_quota.py::test_change_proceeds_while_lookups_use_the_limit`

[The design decision](../request-quota.md) has the cause and the fix.
