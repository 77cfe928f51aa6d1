"""Arrays with unusual elements, as parameters and results, give PostgreSQL's answer."""

import psycopg
import pytest


@pytest.fixture
def client(cluster):
    with cluster.connect() as connection:
        yield connection


@pytest.mark.parametrize("is_binary", [False, True])
def test_converts_negative_integers_to_oids_and_back(client, is_binary):
    query = """SELECT ARRAY[(-1)::oid, g::smallint::oid], ARRAY[g]::oid[], g::oid::integer
               FROM generate_series(-2, -2) g"""
    expected = ([2**32 - 1, 2**32 - 2], [2**32 - 2], -2)
    assert client.execute(query, binary=is_binary).fetchone() == expected


@pytest.mark.parametrize(
    "statement", ["PREPARE p(unknown[]) AS SELECT $1::integer[]", "SELECT '{1}'::unknown[]"]
)
def test_refuses_the_array_type_of_unknown(client, statement):
    with pytest.raises(psycopg.errors.UndefinedObject):
        client.execute(statement)


def test_accepts_the_minimum_instant_in_a_western_time_zone(client):
    client.execute("SET TimeZone = 'America/New_York'")
    row = client.execute("SELECT (%s::timestamptz[])[1]::text", ['{"4714-11-24 00:00+00 BC"}'])
    assert row.fetchone() == ("4714-11-23 19:03:58-04:56:02 BC",)
    with pytest.raises(psycopg.errors.DatetimeFieldOverflow):
        client.execute("SELECT '4714-11-23 BC'::date")
