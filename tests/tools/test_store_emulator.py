"""The store emulator, as boto3 sees it."""

import contextlib
import hashlib
import itertools
import os
import random
import subprocess
import time
import urllib.error
from concurrent.futures import ThreadPoolExecutor

import pytest
from botocore.exceptions import BotoCoreError, ClientError
from support.programs import BIN_DIRECTORY
from support.store_emulator import BUCKET, StoreEmulator, create_s3_client
from support.waiting import wait_until


@pytest.fixture
def emulator(tmp_path):
    with StoreEmulator(BIN_DIRECTORY, tmp_path) as started_emulator:
        yield started_emulator


@pytest.fixture
def client(emulator):
    return create_s3_client(emulator.endpoint)


def put_object(client, key, body=b"value", **options):
    return client.put_object(Bucket=BUCKET, Key=key, Body=body, **options)["ETag"]


def read_object(client, key, **options):
    return client.get_object(Bucket=BUCKET, Key=key, **options)["Body"].read()


def list_keys(client, page_size=1000, **options):
    pages = client.get_paginator("list_objects_v2").paginate(
        Bucket=BUCKET, PaginationConfig={"PageSize": page_size}, **options
    )
    return list(pages.search("[Contents[].Key, CommonPrefixes[].Prefix][]"))


def count_successful_creates(client, key):
    def try_create(index):
        try:
            return bool(put_object(client, key, str(index).encode(), IfNoneMatch="*"))
        except ClientError:
            return False

    with ThreadPoolExecutor(8) as pool:
        return sum(pool.map(try_create, range(8)))


def test_entity_tag_is_the_md5_of_the_content_after_a_restart_too(tmp_path):
    body = random.Random(0).randbytes(100_000)
    expected = f'"{hashlib.md5(body).hexdigest()}"'
    with StoreEmulator(BIN_DIRECTORY, tmp_path) as emulator:
        assert put_object(create_s3_client(emulator.endpoint), "key", body) == expected
    with StoreEmulator(BIN_DIRECTORY, tmp_path) as emulator:
        client = create_s3_client(emulator.endpoint)
        assert client.head_object(Bucket=BUCKET, Key="key")["ETag"] == expected
        assert client.list_objects_v2(Bucket=BUCKET)["Contents"][0]["ETag"] == expected


def test_opens_a_segment_whose_records_have_no_md5(tmp_path):
    # Release 1 wrote this record for the object "key" with the content "value".
    (tmp_path / "0000000001.segment").write_bytes(
        bytes.fromhex(
            "0000000000000000991265a4e9a926580d000000000000000500000000000000"
            "f0f09d9b267ed587c32c406b0000000066656e63656c696e652f6b657976616c7565"
        )
    )
    with StoreEmulator(BIN_DIRECTORY, tmp_path) as emulator:
        client = create_s3_client(emulator.endpoint)
        assert read_object(client, "key") == b"value"
        put_object(client, "key", b"new", IfMatch=hashlib.md5(b"value").hexdigest())


def test_reads_objects_and_ranges(client):
    key = "a b/ü+&<%.parquet"
    etag = put_object(client, key, b"0123456789")
    assert read_object(client, key) == b"0123456789"
    assert read_object(client, key, Range="bytes=2-4") == b"234"
    assert read_object(client, key, Range="bytes=8-100") == b"89"
    assert read_object(client, key, Range="bytes=-3") == b"789"
    header = client.head_object(Bucket=BUCKET, Key=key)
    assert (header["ContentLength"], header["ETag"]) == (10, etag)
    with pytest.raises(ClientError, match="InvalidRange"):
        read_object(client, key, Range="bytes=10-11")
    client.delete_object(Bucket=BUCKET, Key=key)
    with pytest.raises(ClientError, match="NoSuchKey"):
        read_object(client, key)
    with pytest.raises(ClientError, match="404"):
        client.head_object(Bucket=BUCKET, Key=key)


def test_requires_bucket_to_exist(client):
    with pytest.raises(ClientError, match="NoSuchBucket"):
        client.put_object(Bucket="second", Key="key", Body=b"")
    client.create_bucket(Bucket="second")
    client.put_object(Bucket="second", Key="key", Body=b"")


def test_checks_preconditions_atomically(client):
    assert count_successful_creates(client, "slot") == 1
    first_etag = put_object(client, "lease", b"1")
    put_object(client, "lease", b"2", IfMatch=first_etag)
    with pytest.raises(ClientError, match="PreconditionFailed"):
        put_object(client, "lease", b"3", IfMatch=first_etag)
    with pytest.raises(ClientError, match="NoSuchKey"):
        put_object(client, "absent", IfMatch=first_etag)


def test_enforces_credentials_and_counts_refused_requests(emulator):
    unsigned_payload = {"payload_signing_enabled": False}
    put_object(create_s3_client(emulator.endpoint, "candidate-1", s3=unsigned_payload), "a.map")
    replica = create_s3_client(emulator.endpoint, "replica-7")
    assert read_object(replica, "a.map") == b"value"
    with pytest.raises(ClientError, match="AccessDenied"):
        put_object(replica, "b")
    with pytest.raises(ClientError, match="SignatureDoesNotMatch"):
        put_object(create_s3_client(emulator.endpoint, secret_key="incorrect"), "b")
    with pytest.raises(ClientError, match="InvalidAccessKeyId"):
        put_object(create_s3_client(emulator.endpoint, "unknown"), "b")
    statistics = emulator.admin.get_statistics()
    assert statistics["requests"]["replica"] == dict(GET=1, HEAD=0, LIST=0, PUT=1, DELETE=0)
    assert statistics["requests_by_class"]["candidate"]["map"]["PUT"] == 1
    assert emulator.admin.list_keys() == {"a.map": 5}


def test_lists_in_pages_and_with_delay(emulator, client):
    keys = ["a/1", "a/2", "a/3 &", "b", "c/1"]
    emulator.admin.set_listing_delay(60_000)
    for key in keys:
        put_object(client, key)
    assert list_keys(client) == []
    emulator.admin.set_listing_delay(0)
    assert list_keys(client, page_size=2) == keys
    assert list_keys(client, Prefix="a/", StartAfter="a/1") == keys[1:3]
    assert list_keys(client, page_size=1, Delimiter="/") == ["a/", "b", "c/"]


def test_keeps_confirmed_writes_after_crash(tmp_path):
    with StoreEmulator(BIN_DIRECTORY, tmp_path) as emulator:
        client = create_s3_client(emulator.endpoint)
        for key, body in [("kept", b"old"), ("kept", b"new"), ("deleted", b"value")]:
            put_object(client, key, body)
        client.delete_object(Bucket=BUCKET, Key="deleted")
    with StoreEmulator(BIN_DIRECTORY, tmp_path) as emulator:
        assert emulator.admin.list_keys() == {"kept": 3}
        assert read_object(create_s3_client(emulator.endpoint), "kept") == b"new"


def test_keeps_confirmed_writes_when_killed_under_load(tmp_path):
    confirmed = {}

    def write_until_failure(client, prefix):
        with contextlib.suppress(BotoCoreError):
            for index in itertools.count():
                body = random.Random(index).randbytes(index % 7 * 30_000)
                put_object(client, f"{prefix}/{index}", body)
                confirmed[f"{prefix}/{index}"] = body

    for crash_index in range(3):
        with ThreadPoolExecutor(8) as pool, StoreEmulator(BIN_DIRECTORY, tmp_path) as emulator:
            client = create_s3_client(emulator.endpoint)
            for writer_index in range(8):
                pool.submit(write_until_failure, client, f"{crash_index}/{writer_index}")
            wait_until(lambda count=100 * (crash_index + 1): len(confirmed) >= count)
    with StoreEmulator(BIN_DIRECTORY, tmp_path) as emulator:
        client = create_s3_client(emulator.endpoint)
        for key, body in confirmed.items():
            assert read_object(client, key) == body


def test_delays_map_uploads_in_slow_map_profile(emulator, client):
    emulator.admin.set_profile("slow-map")
    start_time = time.monotonic()
    put_object(client, "1.map")
    assert time.monotonic() - start_time >= 3


def test_selects_requests_by_pattern_and_count(emulator, client):
    emulator.admin.add_fault("error", key="log/*", method="PUT", status=503, skip=1, count=1)
    emulator.admin.add_fault("disconnect", access_key="replica-2")
    put_object(client, "log/1")
    put_object(client, "lease")
    with pytest.raises(ClientError, match="SlowDown"):
        put_object(client, "log/2")
    put_object(client, "log/2")
    assert read_object(create_s3_client(emulator.endpoint, "replica-1"), "lease") == b"value"
    with pytest.raises(BotoCoreError):
        read_object(create_s3_client(emulator.endpoint, "replica-2"), "lease")


@pytest.mark.parametrize("fields", [{"action": "x"}, {"action": "error", "pattern": "*"}])
def test_rejects_invalid_fault_rule(emulator, fields):
    with pytest.raises(urllib.error.HTTPError, match="400"):
        emulator.admin.add_fault(**fields)


@pytest.mark.parametrize("discard", [False, True])
@pytest.mark.parametrize("action", ["hold_before", "hold_after"])
def test_holds_request_until_rule_is_removed(emulator, client, action, discard):
    fault_id = emulator.admin.add_fault(action)
    with ThreadPoolExecutor() as pool:
        upload = pool.submit(put_object, client, "key")
        wait_until(lambda: emulator.admin.get_fault(fault_id)["held"] == 1)
        assert ("key" in emulator.admin.list_keys()) == (action == "hold_after")
        emulator.admin.remove_fault(fault_id, discard)
        assert (upload.exception() is not None) == discard
    assert ("key" in emulator.admin.list_keys()) == (action == "hold_after" or not discard)


def test_applies_writes_that_the_client_saw_fail(emulator, client):
    emulator.admin.add_fault("lose_reply", key="lost")
    fault_id = emulator.admin.add_fault("late_write", key="late")
    with pytest.raises(BotoCoreError):
        put_object(client, "lost")
    with pytest.raises(ClientError, match="InternalError"):
        put_object(client, "late")
    assert list(emulator.admin.list_keys()) == ["lost"]
    emulator.admin.remove_fault(fault_id)
    wait_until(lambda: "late" in emulator.admin.list_keys())


def test_damages_response_bodies(emulator, client):
    put_object(client, "key")
    emulator.admin.add_fault("corrupt_body", count=1)
    assert read_object(client, "key") == b"vamue"
    emulator.admin.add_fault("truncate_body", count=1)
    with pytest.raises(BotoCoreError):
        read_object(client, "key")
    assert read_object(client, "key") == b"value"


def test_breaks_preconditions(emulator, client):
    emulator.admin.add_fault("ignore_preconditions", key="ignored")
    emulator.admin.add_fault("non_atomic_preconditions", key="racy", delay_ms=2000)
    assert count_successful_creates(client, "ignored") == 8
    assert count_successful_creates(client, "racy") > 1
    assert count_successful_creates(client, "racy") == 0


def test_fails_single_keys_in_batch_deletion(emulator, client):
    for key in "abc":
        put_object(client, key)
    emulator.admin.add_fault("fail_delete_key", key="b")
    objects = [{"Key": key} for key in "abc"]
    result = client.delete_objects(Bucket=BUCKET, Delete={"Objects": objects})
    assert [entry["Key"] for entry in result["Deleted"]] == ["a", "c"]
    assert [entry["Key"] for entry in result["Errors"]] == ["b"]
    assert list(emulator.admin.list_keys()) == ["b"]


@pytest.mark.skipif(os.geteuid() != 0, reason="runs a client as another user")
@pytest.mark.parametrize("path", ["/_admin/keys", f"/{BUCKET}/key"])
def test_default_secrets_exclude_other_users(emulator, path):
    host, port = emulator.endpoint.removeprefix("http://").split(":")
    script = f"exec 3<>/dev/tcp/{host}/{port}; cat >&3; cat <&3"
    request = f"GET {path} HTTP/1.0\r\nHost: {host}\r\n\r\n"
    for user_id in (0, 65534):
        response = subprocess.check_output(
            ["/bin/bash", "-c", script], input=request, text=True, user=user_id, cwd="/", env={}
        )
        assert ("serves other users only if" in response) == (user_id != 0)


def test_rule_selects_the_first_slot_with_a_record_type(emulator, client):
    def encode_slot(*record_types):
        records = b"".join(b"\x3a\x02\x08" + bytes([type_]) for type_ in record_types)
        return b"FLSL\0\4" + records + bytes(8)

    fault_id = emulator.admin.add_fault("error", method="PUT", record_type=2)
    put_object(client, "log/1", encode_slot(5))
    put_object(client, "log/2", encode_slot(1))
    for _ in range(2):
        with pytest.raises(ClientError):
            put_object(client, "log/3", encode_slot(5, 2))
    put_object(client, "log/4", encode_slot(2))
    assert emulator.admin.get_fault(fault_id)["injected"] == 2
