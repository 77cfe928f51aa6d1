"""An option that was renamed keeps the environment variable of its earlier name."""

import pytest
from support.server import REPLICA_KEYS, Server, get_store_arguments


@pytest.mark.emulator
def test_variable_of_an_earlier_option_name_is_read(cluster, tmp_path):
    arguments = ("--role=replica", *get_store_arguments(cluster))
    variables = {**REPLICA_KEYS, "FENCELINE_INDEX_SUMMARY_INTERVAL": "invalid"}
    with Server(tmp_path, *arguments, **variables) as server:
        assert "--migration-interval" in server.wait_for_failure()
