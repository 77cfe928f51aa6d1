import contextlib
import itertools

import pytest
from faults.deployment import Deployment
from faults.workload import Workload


@pytest.fixture
def start_deployment(tmp_path):
    """Starts deployments that end with the test. Takes the arguments of `Deployment`."""
    numbers = itertools.count()
    with contextlib.ExitStack() as stack:

        def create_deployment(*arguments, **options):
            deployment = Deployment(tmp_path / f"deployment-{next(numbers)}", *arguments, **options)
            stack.callback(deployment.stop)
            deployment.start()
            return deployment

        yield create_deployment


@pytest.fixture
def start_workload(start_cluster, start_deployment):
    """Returns an idle workload on `cluster`, or else on a new `Deployment` with these arguments."""
    with contextlib.ExitStack() as stack:

        def create_workload(*arguments, cluster=None, **options):
            workload = Workload(cluster or start_deployment(*arguments, **options))
            stack.callback(workload.is_stopping.set)
            return workload

        yield create_workload
