"""DDL, transactions, settings and cursors give PostgreSQL's results, tags and SQLSTATEs."""

from pathlib import Path

import psycopg
import pytest

SCRIPTS = sorted((Path(__file__).parent / "statement_scripts").glob("*.sql"))


def observe_query(connection, sql):
    try:
        cursor = connection.execute(sql, prepare=False)
        columns = [(column.name, column.type_code) for column in cursor.description or []]
        outcome = (cursor.statusmessage, columns, cursor.fetchall() if columns else None)
    except psycopg.Error as error:
        outcome = error.sqlstate
    return sql, outcome, connection.info.transaction_status


@pytest.mark.parametrize("script", SCRIPTS, ids=lambda path: path.stem)
def test_script_matches_postgres(cluster, postgres, script):
    """Each line of `script` is one simple query."""
    with cluster.connect() as connection, postgres.connect() as reference:
        observations = [
            (observe_query(connection, sql), observe_query(reference, sql))
            for sql in script.read_text().splitlines()
        ]
    differences = [
        f"{actual} != {expected}" for actual, expected in observations if actual != expected
    ]
    assert not differences, "\n".join(differences)
