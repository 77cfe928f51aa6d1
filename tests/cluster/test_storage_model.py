"""Random transactions leave the rows of a model, and each object reachable or garbage."""

import itertools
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


def run_statement(connection, statement):
    """Returns whether it succeeded."""
    print(statement.sql)
    try:
        if statement.copy_data is None:
            row_count = connection.execute(statement.sql).rowcount
        else:
            row_count = copy_in(connection, statement.sql, statement.copy_data)
    except psycopg.Error as error:
        assert error.sqlstate in statement.errors, error
        return False
    assert not statement.errors
    assert statement.row_count in (None, row_count)
    return True


def check_rows(connection, model, random):
    for name, table in model.tables.items():
        names = ["id", "part", "md5(payload)", *dict(table.columns)]
        query = f"SELECT {', '.join(names)} FROM {name}"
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


def run_transaction(connection, generator, committed, random):
    """Returns the model after the transaction."""
    model, savepoints = committed.clone(), []
    connection.execute("BEGIN")
    for _ in range(random.randint(1, 8)):
        if random.random() < 0.4:
            connection.execute(f"SAVEPOINT s{len(savepoints)}")
            savepoints.append(model.clone())
        has_succeeded = run_statement(connection, generator.generate_statement(model))
        if savepoints and (not has_succeeded or random.random() < 0.15):
            del savepoints[random.randrange(len(savepoints)) + 1 :]
            connection.execute(f"ROLLBACK TO s{len(savepoints) - 1}")
            model = savepoints[-1].clone()
        elif not has_succeeded:
            assert connection.execute("COMMIT").statusmessage == "ROLLBACK"
            return committed
        if random.random() < 0.1:
            check_rows(connection, model, random)
    is_committed = random.random() < 0.9
    connection.execute("COMMIT" if is_committed else "ROLLBACK")
    return model if is_committed else committed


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
def test_random_transactions_match_the_model(start_cluster):
    random = Random(SEED)
    cluster = start_cluster("--retention=0s")
    cluster.store.set_listing_delay(0)
    with cluster.connect() as primary, cluster.connect("replica-1") as replica:
        replica.execute("SET fenceline.read_consistency = latest")
        replica.execute("SET fenceline.replay_timeout = '1min'")
        split_and_remove_map_pages(primary)
        for method, has_key in itertools.product(["RANGE", "LIST"], [True, False]):
            generator, model = StatementGenerator(random, method, has_key), Model()
            primary.execute(f"DROP TABLE IF EXISTS archive, staging; {generator.format_schema()}")
            for _ in range(TRANSACTION_COUNT):
                model = run_transaction(primary, generator, model, random)
                check_rows(random.choice([primary, replica]), model, random)

    cluster.wait_for_collection()
