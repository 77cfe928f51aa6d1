"""Logins and privilege checks do not depend on the store once the users are loaded."""

import functools
from concurrent.futures import ThreadPoolExecutor

from faults.clients import fetch_value
from faults.fault_steps import LONG_LEASE
from support.waiting import wait_until


def test_slow_load_of_older_users_does_not_replace_newer_ones(start_deployment):
    options = (LONG_LEASE, "--memory-cache=0", "--disk-cache=0")
    deployment = start_deployment(*options, candidates=1, replicas=1)
    store = deployment.store
    add_read_fault = functools.partial(store.add_fault, method="GET", access_key="replica-1")
    with (
        deployment.connect() as writer,
        deployment.connect("replica-1") as old_reader,
        deployment.connect("replica-1") as new_reader,
        ThreadPoolExecutor() as executor,
    ):
        new_reader.execute("SET fenceline.replay_timeout = '60s'")
        new_reader.execute("SET fenceline.read_consistency = 'latest'")
        first_read = add_read_fault("hold_before", key="*.parquet", count=1)
        retries = add_read_fault("hold_before", key="*.parquet", skip=1)
        writer.execute("CREATE USER first_user")
        wait_until(lambda: store.get_fault(first_read)["held"])
        old_key = store.get_fault(first_read)["last_request"].split()[-1]
        old_reads = add_read_fault("hold_before", key=old_key)
        store.remove_fault(retries, discard=True)
        old_query = executor.submit(old_reader.execute, "SELECT 1")
        writer.execute("CREATE USER second_user")
        assert fetch_value(new_reader, "SELECT count(*) FROM pg_user") == 3

        add_read_fault("disconnect", key=f"!({old_key.removesuffix('.parquet')}).parquet")
        store.remove_fault(first_read)
        store.remove_fault(old_reads)
        # On a slow machine, its read times out instead.
        wait_until(old_query.done)
    with deployment.connect("replica-1") as reader:
        assert fetch_value(reader, "SELECT count(*) FROM pg_user") == 3
