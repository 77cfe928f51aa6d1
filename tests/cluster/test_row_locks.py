"""Concurrent writers block, fail and take effect as they do in PostgreSQL."""

import os
import random

import pytest
from support.cluster import Cluster
from support.interleavings import compare_transactions, parse_steps, replay_steps

SETUP = """DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, v int);
    INSERT INTO t VALUES (1, 10), (2, 20), (3, 30)"""
ISOLATION_LEVELS = ["READ COMMITTED", "REPEATABLE READ"]
ROW_MODES = ["KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE"]
TABLE_MODES = [
    *("ACCESS SHARE", "ROW SHARE", "ROW EXCLUSIVE", "SHARE UPDATE EXCLUSIVE", "SHARE"),
    *("SHARE ROW EXCLUSIVE", "EXCLUSIVE", "ACCESS EXCLUSIVE"),
]
UPSERT = "INSERT INTO t VALUES ({}, 1) ON CONFLICT (id) DO UPDATE SET v = t.v + 1"
NEXT_ROW = "SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"

# Each step begins with the index of its session.
SCRIPTS = {
    "different_rows": """0 UPDATE t SET v = 11 WHERE id = 1 | 1 UPDATE t SET v = 21 WHERE id = 2
        | 2 INSERT INTO t VALUES (0, 0) | 2 COMMIT | 0 TABLE t | 1 COMMIT | 0 TABLE t""",
    "lost_update": "0 UPDATE t SET v = v + 1 WHERE id = 1 | 1 UPDATE t SET v = v + 2 RETURNING v",
    "rolled_back_update": "0 UPDATE t SET v = 0 | 1 UPDATE t SET v = v + 2 | 0 ROLLBACK",
    "update_without_effect": "0 UPDATE t SET v = v | 0 COMMIT | 1 DELETE FROM t WHERE id = 1",
    "condition_checked_again": "0 UPDATE t SET v = v + 10 | 1 DELETE FROM t WHERE v = 20",
    "row_inserted_during_wait": """0 UPDATE t SET v = 0 WHERE id = 1
        | 0 INSERT INTO t VALUES (4, 0) | 1 UPDATE t SET v = v + 1""",
    "changed_key": "0 UPDATE t SET id = 7 WHERE id = 1 | 1 UPDATE t SET v = 0 WHERE v = 10",
    "duplicate_key": "0 INSERT INTO t VALUES (4, 0) | 1 INSERT INTO t VALUES (4, 1)",
    "deleted_key": "0 DELETE FROM t WHERE id = 1 | 1 INSERT INTO t VALUES (1, 1)",
    "upserts": f"0 {UPSERT.format(4)} | 1 {UPSERT.format(4)}",
    "upsert_of_deleted_row": f"1 COMMIT | 0 DELETE FROM t WHERE id = 1 | 1 {UPSERT.format(1)}",
    "do_nothing": """0 INSERT INTO t VALUES (4, 0)
        | 1 INSERT INTO t VALUES (4, 1), (5, 1) ON CONFLICT DO NOTHING""",
    "locking_read": "0 UPDATE t SET v = v + 10 | 1 SELECT * FROM t WHERE v <= 20 FOR SHARE",
    "locking_read_with_limit": """0 DELETE FROM t WHERE id = 1
        | 1 SELECT * FROM t ORDER BY id LIMIT 1 FOR UPDATE""",
    "locking_join": """0 SELECT b.v FROM t a JOIN t b ON b.id = a.id + 2 FOR UPDATE OF b
        | 1 DELETE FROM t WHERE id = 1 | 1 DELETE FROM t WHERE id = 3""",
    "key_share": """0 SELECT * FROM t FOR KEY SHARE | 1 UPDATE t SET v = 0 | 1 COMMIT
        | 0 SELECT * FROM t FOR KEY SHARE | 2 COMMIT | 2 DELETE FROM t""",
    "skip_locked": f"0 {NEXT_ROW} | 1 {NEXT_ROW} | 1 DELETE FROM t WHERE id = 3 | 2 {NEXT_ROW}",
    "savepoint_releases_rows": """0 DELETE FROM t WHERE id = 3 | 0 SAVEPOINT s
        | 0 DELETE FROM t WHERE id = 1 | 1 UPDATE t SET v = 0 WHERE id = 1 | 0 ROLLBACK TO s""",
    "table_lock_precedes_snapshot": """0 UPDATE t SET v = 0 | 1 COMMIT AND CHAIN | 1 LOCK t
        | 0 COMMIT | 1 UPDATE t SET v = v + 1 RETURNING v""",
    "table_lock_outside_block": "0 COMMIT | 0 LOCK TABLE t | 1 LOCK TABLE ONLY t, missing",
    "waiting_table_lock_precedes_later_writers": """0 DELETE FROM t WHERE id = 1
        | 1 LOCK t IN SHARE MODE | 2 LOCK t IN ROW EXCLUSIVE MODE NOWAIT""",
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), "--lease-period=60s", replicas=0) as running:
        yield running


def compare_steps(cluster, postgres, isolation_level, steps):
    return compare_transactions((cluster, postgres), SETUP, isolation_level, steps, "TABLE t")


@pytest.mark.parametrize("isolation_level", ISOLATION_LEVELS)
@pytest.mark.parametrize("name", SCRIPTS)
def test_interleaving_equals_postgres(cluster, postgres, isolation_level, name):
    steps = parse_steps(SCRIPTS[name])
    assert compare_steps(cluster, postgres, isolation_level, steps)[-1][1] == "TABLE t"


@pytest.mark.parametrize(
    ("template", "outcome"),
    [
        ("UPDATE t SET v = 0 WHERE {}", "UPDATE 1"),
        ("DELETE FROM t WHERE {}", "DELETE 1"),
        ("SELECT 1 FROM t WHERE {} FOR UPDATE", [(1,)]),
    ],
)
def test_subquery_selects_a_row_after_a_wait(cluster, template, outcome):
    record = [
        (0, "BEGIN; UPDATE t SET v = 1; INSERT INTO t VALUES (4, 40)", {0: "BEGIN"}),
        (1, template.format("id = (SELECT max(id) FROM t)"), {}),
        (0, "COMMIT", {0: "COMMIT", 1: outcome}),
    ]
    replay_steps(cluster, SETUP, record)


@pytest.mark.parametrize(
    ("template", "modes"),
    [("LOCK t IN {} MODE NOWAIT", TABLE_MODES), ("SELECT * FROM t FOR {} NOWAIT", ROW_MODES)],
)
def test_conflicts_of_modes_equal_postgres(cluster, postgres, template, modes):
    steps = []
    for held in modes:
        steps.append((0, template.format(held)))
        for requested in modes:
            steps += [(1, template.format(requested)), (1, "ROLLBACK AND CHAIN")]
        steps.append((0, "ROLLBACK AND CHAIN"))
    compare_steps(cluster, postgres, "READ COMMITTED", steps)


def draw_statement(generator, isolation_level):
    """No deleted key is inserted again, since PostgreSQL would take that for another row."""
    key, new_key = generator.randint(1, 5), generator.randint(4, 5)
    policy = generator.choice(["", "NOWAIT", "SKIP LOCKED"])
    return generator.choice(
        [
            "TABLE t",
            *(
                f"{end}; BEGIN ISOLATION LEVEL {isolation_level}"
                for end in ("COMMIT", "END", "ABORT")
            ),
            f"UPDATE t SET v = v + {generator.randint(1, 99)} WHERE id = {key}",
            f"UPDATE t SET v = v * 2 WHERE id = {key} AND v % 2 = 0 RETURNING v",
            f"DELETE FROM t WHERE id = {generator.randint(1, 2)}",
            f"INSERT INTO t VALUES ({generator.randint(6, 8)}, 0)",
            UPSERT.format(new_key),
            f"SELECT * FROM t WHERE id = {key} FOR {generator.choice(ROW_MODES[1:])} {policy}",
        ]
    )


@pytest.mark.parametrize("isolation_level", ISOLATION_LEVELS)
@pytest.mark.parametrize("seed", range(int(os.environ.get("FENCELINE_INTERLEAVING_COUNT", "4"))))
def test_random_interleaving_equals_postgres(cluster, postgres, isolation_level, seed):
    generator = random.Random(seed)
    # With a third session, PostgreSQL would let FOR SHARE overtake a waiting writer.
    steps = [
        (generator.randrange(2), draw_statement(generator, isolation_level)) for _ in range(50)
    ]
    compare_steps(cluster, postgres, isolation_level, steps)
