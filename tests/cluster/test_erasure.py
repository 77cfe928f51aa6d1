"""A deleted value must leave the bucket."""

import pytest
from support.store_emulator import BUCKET, create_s3_client


@pytest.mark.emulator
@pytest.mark.xfail(reason="N19: summaries keep deleted values", raises=AssertionError, strict=True)
def test_vacuum_full_removes_a_deleted_value_from_the_bucket(start_cluster):
    cluster = start_cluster("--retention=1s", replicas=0)
    with cluster.connect() as writer:
        writer.execute(
            """CREATE TABLE customers (id integer PRIMARY KEY, email text);
            CREATE INDEX ON customers (email);
            INSERT INTO customers SELECT n, 'b' || n FROM generate_series(1, 20000) n;
            INSERT INTO customers VALUES (0, 'alice@example.com')"""
        )
        writer.execute("DELETE FROM customers WHERE id = 0")
        writer.execute("VACUUM FULL customers")
    cluster.wait_for_collection()
    client = create_s3_client(cluster.store_status["endpoint"])
    keys = cluster.store.list_keys()
    assert keys
    for key in keys:
        content = client.get_object(Bucket=BUCKET, Key=key)["Body"].read()
        assert content.count(b"alice@example.com") == 0, key
