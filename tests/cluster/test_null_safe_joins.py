"""IS NOT DISTINCT FROM in the condition of an outer join or of MERGE."""

import pytest

VALUES_BY_TYPE = {
    "int": ["0", "1", "2"],
    "numeric": ["1.0", "1.00", "2"],
    "numeric(8, 2)": ["1", "1.5", "0"],
    "float8": ["0", "-0", "NaN"],
    "text": ["", "a", "a "],
    "char(3)": ["", "a", "a "],
    "interval": ["1 day", "24 hours", "0"],
    "int[]": ["{}", "{NULL}", "{1,NULL}"],
    "jsonb": ["null", "1.0", "1"],
}
NULL_SAFE_CONDITIONS = [
    "a.id = b.id AND a.value IS NOT DISTINCT FROM b.value",
    "a.id = b.id AND (b.value, a.bucket) IS NOT DISTINCT FROM (a.value, b.bucket)",
    "a.id = b.id AND a.bucket = 1 AND NOT b.value IS DISTINCT FROM a.value",
]
MERGE = """MERGE INTO a USING b ON {} WHEN MATCHED THEN DELETE
    WHEN NOT MATCHED THEN INSERT VALUES (b.id + 100, b.bucket, b.value)"""


@pytest.fixture
def connections(cluster, postgres):
    """Both roll back afterwards."""
    with (
        cluster.connect() as connection,
        postgres.connect() as reference,
        connection.transaction(force_rollback=True),
        reference.transaction(force_rollback=True),
    ):
        yield connection, reference


def create_tables(connection, type_name="int"):
    """The rows with equal IDs have each pair of the values and NULL."""
    values = ", ".join(f"'{value}'" for value in VALUES_BY_TYPE[type_name])
    for table, index in (("a", "n / 4"), ("b", "n % 4")):
        connection.execute(
            f"""CREATE TABLE {table} AS SELECT n id, nullif(n % 3, 2) bucket,
            (ARRAY[{values}])[{index}]::{type_name} AS value FROM generate_series(0, 15) n"""
        )


@pytest.mark.parametrize("condition", NULL_SAFE_CONDITIONS)
@pytest.mark.parametrize(
    "statement",
    [*(f"SELECT * FROM a {kind} JOIN b ON {{}}" for kind in ("LEFT", "RIGHT", "FULL")), MERGE],
)
def test_outer_join_with_a_null_safe_comparison_is_hashed(connections, statement, condition):
    connection = connections[0]
    create_tables(connection)
    plan = connection.execute("EXPLAIN " + statement.format(condition)).fetchall()
    assert "HASH_JOIN" in str(plan)


@pytest.mark.parametrize("type_name", VALUES_BY_TYPE)
def test_null_safe_join_matches_the_rows_of_postgresql(connections, type_name):
    queries = [
        f"SELECT a.id, b.id FROM a {kind} JOIN b ON {condition} ORDER BY 1, 2"
        for kind in ("LEFT", "RIGHT", "FULL")
        for condition in NULL_SAFE_CONDITIONS
    ]
    queries.append(
        "SELECT a.id, b.id FROM a LEFT JOIN b ON a.value IS NOT DISTINCT FROM b.value ORDER BY 1, 2"
    )
    results = []
    for connection in connections:
        create_tables(connection, type_name)
        results.append([connection.execute(query).fetchall() for query in queries])
    assert results[0] == results[1]


@pytest.mark.parametrize(
    "condition", [*NULL_SAFE_CONDITIONS, "a.id = b.id AND a.value + 1 IS NOT DISTINCT FROM b.value"]
)
@pytest.mark.parametrize("term", ["true", "b.id > (SELECT 2)", "b.id IN (SELECT id * 5 FROM a)"])
def test_null_safe_merge_changes_the_rows_of_postgresql(connections, condition, term):
    results = []
    for connection in connections:
        create_tables(connection)
        connection.execute(MERGE.format(f"{condition} AND {term}"))
        results.append(connection.execute("TABLE a ORDER BY id").fetchall())
    assert results[0] == results[1]


def test_null_safe_comparison_does_not_fail_for_an_unmatched_row(connections):
    query = """SELECT a.id, b.id FROM a LEFT JOIN b
        ON a.id = b.id + 1 AND 6 / a.id IS NOT DISTINCT FROM b.value ORDER BY 1"""
    results = []
    for connection in connections:
        create_tables(connection)
        results.append(connection.execute(query).fetchall())
    assert results[0] == results[1]
