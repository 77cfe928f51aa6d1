"""Random transactions leave the rows of a model, and each object reachable or garbage."""

import os
from collections import Counter
from random import Random

import psycopg
import pytest
from support.statements import copy_in
from support.storage_model import Model, StatementGenerator

pytestmark = pytest.mark.emulator
SEED = int(os.environ.get("FENCELINE_MODEL_SEED", "1"))
TRANSACTION_COUNT = 25


def send_statement(connection, statement):
    """Returns the row count."""
    print(statement.sql)
    if statement.copy_data is None:
        return connection.execute(statement.sql).rowcount
    return copy_in(connection, statement.sql, statement.copy_data)


def run_statement(connection, statement):
    """Returns whether it succeeded."""
    try:
        row_count = send_statement(connection, statement)
    except psycopg.Error as error:
        assert error.sqlstate in statement.errors, error
        return False
    assert not statement.errors
    assert statement.row_count in (None, row_count)
    return True


def interrupt_statement(connection, statement, timeout_ms):
    """Runs it until it ends or times out. The caller then rolls back to a savepoint."""
    try:
        connection.execute(f"SET LOCAL statement_timeout = {timeout_ms}")
        send_statement(connection, statement)
    except psycopg.Error as error:
        assert error.sqlstate in {*statement.errors, "57014"}, error


def list_expressions(table):
    return ["id", "part", "md5(payload)", *dict(table.columns)]


def format_query(name, table):
    return f"SELECT {', '.join(list_expressions(table))} FROM {name}"


def check_rows(connection, model, random):
    for name, table in model.tables.items():
        names, query = list_expressions(table), format_query(name, table)
        assert Counter(connection.execute(query)) == Counter(table.rows), query
        # These prune by keys, summaries and indexes, on the general path and on the lookup path.
        for position in [0, 1, *range(3, len(names))] if table.rows else []:
            value = random.choice(table.rows)[position] or 0
            condition = f"WHERE {names[position]} = {value}"
            expected = [row for row in table.rows if row[position] == value]
            assert Counter(connection.execute(f"{query} {condition}")) == Counter(expected), (
                condition
            )
            keys = connection.execute(f"SELECT id, part FROM {name} {condition}")
            assert Counter(keys) == Counter(row[:2] for row in expected), condition


def declare_cursor(connection, model, random, name):
    """Returns the rows that the cursor must yield, whatever changes before it is read."""
    table_name, table = random.choice(sorted(model.tables.items()))
    connection.execute(f"DECLARE {name} CURSOR WITH HOLD FOR {format_query(table_name, table)}")
    return Counter(table.rows)


def check_cursors(connection, cursors):
    """Reads and closes them."""
    while cursors:
        name, (_, expected_rows) = cursors.popitem()
        assert Counter(connection.execute(f"FETCH ALL {name}")) == expected_rows
        connection.execute(f"CLOSE {name}")


def run_transaction(connection, generator, committed, random):
    """Returns the model after the transaction."""
    model, savepoints = committed.clone(), []
    # The number of savepoints that precede each cursor, and its rows.
    cursors = {}
    # Only a transaction without savepoints and cursors releases the blocks that it replaces.
    savepoint_probability = random.choice([0, 0.4, 0.4])
    connection.execute("BEGIN")
    for _ in range(random.randint(1, 10)):
        if random.random() < savepoint_probability:
            connection.execute(f"SAVEPOINT s{len(savepoints)}")
            savepoints.append(model.clone())
        if random.random() < 0.05:
            name = generator.generate_name()
            cursors[name] = len(savepoints), declare_cursor(connection, model, random, name)
        statement = generator.generate_statement(model)
        is_interrupted = bool(savepoints) and random.random() < 0.15
        if is_interrupted:
            interrupt_statement(connection, statement, random.randint(1, 20))
        has_succeeded = not is_interrupted and run_statement(connection, statement)
        if savepoints and (not has_succeeded or random.random() < 0.15):
            del savepoints[random.randrange(len(savepoints)) + 1 :]
            connection.execute(f"ROLLBACK TO s{len(savepoints) - 1}")
            model = savepoints[-1].clone()
            cursors = {name: entry for name, entry in cursors.items() if entry[0] < len(savepoints)}
        elif not has_succeeded:
            assert connection.execute("COMMIT").statusmessage == "ROLLBACK"
            return committed
        elif savepoints and random.random() < 0.2:
            connection.execute("RELEASE s0")
            savepoints = []
            cursors = {name: (0, rows) for name, (_, rows) in cursors.items()}
        if random.random() < 0.1:
            check_rows(connection, model, random)
            check_cursors(connection, cursors)
    if random.random() < 0.1:
        connection.execute("ROLLBACK")
        return committed
    connection.execute("COMMIT")
    check_cursors(connection, cursors)
    return model


def split_and_remove_map_pages(connection):
    """Grows a partition map to several pages, and shrinks it to one."""
    additions = (f"ADD PARTITION p{key} FOR VALUES IN ({key})" for key in range(400))
    connection.execute("CREATE TABLE paged (id integer) PARTITION BY LIST (id)")
    connection.execute(f"ALTER TABLE paged {', '.join(additions)}")
    connection.execute("INSERT INTO paged SELECT g FROM generate_series(0, 399, 7) g")
    for keys in [range(240, 400), range(80, 240), range(40)]:
        connection.execute(f"ALTER TABLE paged {', '.join(f'DROP PARTITION p{k}' for k in keys)}")
        assert connection.execute("SELECT count(*) FROM paged WHERE id = 42").fetchone() == (1,)


@pytest.mark.timeout(900)
@pytest.mark.parametrize("method", ["RANGE", "LIST"])
@pytest.mark.parametrize("has_key", [True, False])
@pytest.mark.slow
def test_random_transactions_match_the_model(start_cluster, method, has_key):
    random = Random(f"{SEED} {method} {has_key}")
    # Without caches, a read of a block that was released or collected too early fails.
    cache_options = ["--memory-cache=1KiB", "--disk-cache=0"] if SEED % 2 else []
    cluster = start_cluster("--retention=0s", *cache_options)
    cluster.store.set_listing_delay(0)
    with cluster.connect() as primary, cluster.connect("replica-1") as replica:
        replica.execute("SET fenceline.read_consistency = latest")
        replica.execute("SET fenceline.replay_timeout = '1min'")
        split_and_remove_map_pages(primary)
        generator, model = StatementGenerator(random, method, has_key), Model()
        primary.execute(f"DROP TABLE IF EXISTS archive, staging; {generator.format_schema()}")
        for _ in range(TRANSACTION_COUNT):
            model = run_transaction(primary, generator, model, random)
            check_rows(random.choice([primary, replica]), model, random)

    cluster.wait_for_collection()
