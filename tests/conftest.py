import contextlib
import itertools
import math
import zlib

import pytest
from support.cluster import Cluster
from support.postgres import Postgres
from support.programs import BIN_DIRECTORY


def pytest_addoption(parser):
    parser.addoption(
        "--sample-interval",
        type=int,
        default=1,
        help="run one of this many cases of each file, rounded up, and always the same ones",
    )


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    select_sample(config, items)
    start_slow_tests_first(config, items)


def select_sample(config, items):
    """The hash of its name ranks each case, so a new test hardly changes the sample."""
    sample_interval = config.getoption("sample_interval")
    sample = set()
    for _, file_items in itertools.groupby(items, lambda item: item.path):
        ranked_items = sorted(file_items, key=lambda item: zlib.crc32(item.nodeid.encode()))
        sample.update(ranked_items[: math.ceil(len(ranked_items) / sample_interval)])
    config.hook.pytest_deselected(items=[item for item in items if item not in sample])
    items[:] = [item for item in items if item in sample]


def start_slow_tests_first(config, items):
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
