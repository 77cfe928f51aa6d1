import contextlib
import itertools

import pytest
from support.cluster import Cluster
from support.postgres import Postgres
from support.programs import BIN_DIRECTORY


@pytest.fixture(scope="session")
def bin_directory():
    return BIN_DIRECTORY


@pytest.fixture
def start_cluster(tmp_path):
    """Starts clusters that end with the test. Takes the arguments of `Cluster`."""
    numbers = itertools.count()
    with contextlib.ExitStack() as stack:
        yield lambda *arguments, **options: stack.enter_context(
            Cluster(tmp_path / f"cluster-{next(numbers)}", *arguments, **options)
        )


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """A primary and one replica on the fast store, shared by the tests of one file."""
    with Cluster(tmp_path_factory.mktemp("cluster")) as running:
        yield running


@pytest.fixture(scope="module")
def postgres():
    with Postgres("fsync=off") as running:
        yield running
