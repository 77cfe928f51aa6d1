"""The store's request limit while the primary and the replicas reach only the store."""

import pytest
from support.waiting import wait_until

REQUEST_LIMIT = 3000
EQUAL_SHARE = REQUEST_LIMIT / 3
QUOTA = "fenceline_store_quota"


def test_sides_of_a_network_partition_share_the_request_limit(start_deployment):
    deployment = start_deployment(
        f"--store-request-limit={REQUEST_LIMIT}", "--lease-period=5s", candidates=1, replicas=2
    )
    (primary,) = deployment.candidates
    for replica in deployment.replicas:
        wait_until(lambda replica=replica: replica.get_metric(QUOTA) > 0.9 * EQUAL_SHARE)
    primary.proxy.block_traffic()
    # 0.8 for lookups and 0.13 for paced requests. Without a live primary, lookups would have 0.7.
    expected_quota = pytest.approx(0.93 * EQUAL_SHARE)
    for replica in deployment.replicas:
        wait_until(lambda replica=replica: replica.get_metric(QUOTA) == expected_quota)
    wait_until(lambda: deployment.count_followers() == 0)
    assert (
        sum(server.get_metric(QUOTA) for server in deployment.servers.values())
        < 1.01 * REQUEST_LIMIT
    )

    primary.proxy.restore_traffic()
    wait_until(lambda: deployment.count_followers() == 2)
    for replica in deployment.replicas:
        wait_until(lambda replica=replica: replica.get_metric(QUOTA) != expected_quota)
