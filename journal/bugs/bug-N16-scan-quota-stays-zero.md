# N16: A replica that loses the primary keeps a scan quota of zero

- State: fixed
- Test: `tests/cluster/test_request_quota.py::test_report_runs_after_the_primary_is_lost_in_an_overload`

[The design decision](../request-quota.md) has the cause and the fix.
