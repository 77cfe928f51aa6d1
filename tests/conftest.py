import contextlib
import itertools

import pytest
from support.cluster import Cluster
from support.postgres import Postgres
from support.programs import BIN_DIRECTORY


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    """Moves the slow tests to the starts of the equal slices that xdist gives to its workers."""
    worker_count = getattr(config, "workerinput", {}).get("workercount", 1)
    slow_items = [item for item in items if item.get_closest_marker("slow")]
    other_items = (item for item in items if not item.get_closest_marker("slow"))
    ordered_items = []
    for index in range(worker_count):
        slice_size = (len(items) - len(ordered_items)) // (worker_count - index)
        first_items = slow_items[index::worker_count]
        ordered_items += first_items
        ordered_items += itertools.islice(other_items, max(slice_size - len(first_items), 0))
    assert len(ordered_items) == len(items)
    items[:] = ordered_items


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
