"""The types of the parameters and results of statements that the protocol prepares."""

import pytest
from psycopg.pq import ExecStatus

BPCHAR_OID = 1042


def execute_with_character(connection, statement):
    connection.execute("DROP TABLE IF EXISTS codes")
    connection.execute("CREATE TABLE codes (code text PRIMARY KEY, label varchar(8))")
    connection.execute("INSERT INTO codes VALUES ('EU', 'EU'), ('EU ', 'EU  ')")
    result = connection.pgconn.exec_params(statement.encode(), [b"EU "], [BPCHAR_OID])
    assert result.status == ExecStatus.TUPLES_OK, result.error_message
    return sorted(
        [result.get_value(row, column) for column in range(result.nfields)]
        for row in range(result.ntuples)
    )


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT code FROM codes WHERE code = $1",
        "SELECT code FROM codes WHERE label = $1",
        "SELECT $1, $1 = 'EU  ', $1 || '|', length($1), octet_length($1), concat($1, '|')",
        "SELECT $1 LIKE 'EU', 'EU' LIKE $1, $1 ~ ' $', upper($1), $1::varchar",
        "INSERT INTO codes VALUES ('x', $1) RETURNING label",
    ],
)
def test_character_parameter_loses_its_padding_as_in_postgresql(cluster, postgres, statement):
    with cluster.connect() as actual, postgres.connect() as reference:
        expected = execute_with_character(reference, statement)
        assert execute_with_character(actual, statement) == expected
