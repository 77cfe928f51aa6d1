"""On a versioned MinIO bucket, the number of versions of `lease` does not grow with the commits."""

import contextlib

import pytest
from faults.deployment import KEY_PREFIX, Deployment
from support.minio import KEYS, run_minio
from support.store_emulator import BUCKET, create_s3_client
from support.waiting import wait_until

COMMIT_COUNT = 200
RECENT_VERSION_COUNT = 128
# One more version is retained for each minute.
MAX_VERSION_COUNT = 150


def enable_object_lock(client):
    client.delete_bucket(Bucket=BUCKET)
    client.create_bucket(Bucket=BUCKET, ObjectLockEnabledForBucket=True)
    rule = {"DefaultRetention": {"Mode": "GOVERNANCE", "Days": 1}}
    client.put_object_lock_configuration(
        Bucket=BUCKET, ObjectLockConfiguration={"ObjectLockEnabled": "Enabled", "Rule": rule}
    )


def list_lease_versions(client):
    listing = client.list_object_versions(Bucket=BUCKET, Prefix=f"{KEY_PREFIX}lease")
    return {version["VersionId"] for version in listing["Versions"]}


@pytest.mark.uninstrumented(reason="needs 200 serial commits")
@pytest.mark.parametrize(
    "has_object_lock",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                reason="L86: Object Lock retains each version of `lease`",
                raises=AssertionError,
                strict=True,
            ),
        ),
    ],
    ids=["versioning", "object_lock"],
)
def test_replaced_versions_of_the_lease_are_deleted(tmp_path, has_object_lock):
    with run_minio(tmp_path) as endpoint, contextlib.ExitStack() as stack:
        client = create_s3_client(endpoint)
        if has_object_lock:
            enable_object_lock(client)
        client.put_bucket_versioning(Bucket=BUCKET, VersioningConfiguration={"Status": "Enabled"})
        options = ("--lease-period=1h", "--max-staleness=0s")
        deployment = Deployment(tmp_path / "deployment", *options, candidates=1, replicas=0)
        stack.callback(deployment.stop)
        (primary,) = deployment.candidates
        primary.environment |= KEYS
        primary.restart(f"--endpoint={endpoint}")
        first_versions = list_lease_versions(client)
        with deployment.connect() as connection:
            for index in range(COMMIT_COUNT):
                connection.execute(f"CREATE TABLE table_{index} (id integer)")
        wait_until(
            lambda: (
                len(list_lease_versions(client)) <= MAX_VERSION_COUNT
                or "cannot delete a replaced version" in primary.read_log()
            )
        )
        versions = list_lease_versions(client)
        assert RECENT_VERSION_COUNT < len(versions) <= MAX_VERSION_COUNT
        assert versions & first_versions, "a restore to an earlier time needs a lease"
