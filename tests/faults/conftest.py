import contextlib
import itertools

import pytest
from faults.deployment import Deployment
from faults.workload import Workload


@pytest.fixture
def start_workload(start_cluster, tmp_path):
    """Returns an idle workload on `cluster`, or else on a new `Deployment` with these arguments."""
    numbers = itertools.count()
    with contextlib.ExitStack() as stack:

        def create_workload(*arguments, cluster=None, **options):
            if cluster is None:
                cluster = Deployment(
                    tmp_path / f"deployment-{next(numbers)}", *arguments, **options
                )
                stack.callback(cluster.stop)
                cluster.start()
            workload = Workload(cluster)
            stack.callback(workload.is_stopping.set)
            return workload

        yield create_workload
