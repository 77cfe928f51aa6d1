# N15: `latest` reads bypass the request limit

- State: fixed
- Test: `tests/cluster/test_request_quota.py::test_latest_reads_stay_within_the_limit`

[The design decision](../request-quota.md) has the cause and the fix.
