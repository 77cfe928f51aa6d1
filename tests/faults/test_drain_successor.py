"""A drain needs another replica that loads the data."""

import pytest
from faults.fault_steps import LONG_LEASE
from support.planned_table import create_lines
from support.statements import expect_error
from support.waiting import wait_until


@pytest.mark.parametrize(
    "options", [["--disk-cache=0"], ["--disk-cache=32MiB", "--warm-cache=false"]]
)
def test_drain_is_refused_unless_another_replica_can_fill(start_deployment, options):
    deployment = start_deployment(LONG_LEASE, "--disk-cache=32MiB", candidates=1, replicas=1)
    create_lines(deployment, month_count=2)
    with deployment.connect() as primary:
        query = "SELECT avg(cached_fraction) > 0.6 FROM fenceline.cache"
        wait_until(lambda: primary.execute(query).fetchone()[0])
        replica = deployment.add_server("replica")
        replica.command.remove("--disk-cache=32MiB")
        replica.restart(*options)
        wait_until(lambda: deployment.count_followers() == 2)
        with expect_error("55000"):
            primary.execute("SELECT fenceline_drain_replica('replica-1')")
