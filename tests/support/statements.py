"""Helpers for statements that fail or transfer data."""

import contextlib

import psycopg
import pytest


@contextlib.contextmanager
def expect_error(sqlstate):
    """Requires the block to raise `sqlstate`. Yields pytest's exception information."""
    with pytest.raises(psycopg.Error) as raised:
        yield raised
    assert raised.value.sqlstate == sqlstate, raised.value


def copy_in(connection, sql, data):
    """Returns the row count."""
    cursor = connection.cursor()
    with cursor.copy(sql) as copy:
        copy.write(data)
    return cursor.rowcount


def copy_out(connection, sql):
    with connection.cursor().copy(sql) as copy:
        return b"".join(copy)
