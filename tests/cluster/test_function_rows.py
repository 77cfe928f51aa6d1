"""The rows of a set-returning function keep their order, and need memory only for themselves."""

import pytest
from support.cluster import Cluster

SCHEMA = """CREATE TABLE batches (id int PRIMARY KEY, numbers int[], document jsonb);
INSERT INTO batches SELECT 1, array_agg(n ORDER BY n), jsonb_agg(n ORDER BY n)
FROM generate_series(1, 5000) n;
CREATE TABLE notes (id int PRIMARY KEY, kind text, body jsonb, tags text);
INSERT INTO notes VALUES (1, 'list', '[3, 1, 2]', 'x,y'), (2, 'list', '[]', ''),
  (3, 'list', NULL, NULL), (4, 'map', '{"a": 1}', 'z'), (5, 'list', '[[1], [2, 5]]', 'a,b,c')"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(
        tmp_path_factory.mktemp("cluster"), "--query-memory=256MiB", replicas=0
    ) as running:
        yield running


@pytest.fixture(scope="module")
def connections(cluster, postgres):
    with cluster.connect() as connection, postgres.connect() as reference:
        for session in (connection, reference):
            session.execute(SCHEMA)
        yield connection, reference


@pytest.mark.parametrize(
    "source",
    [
        "unnest((SELECT numbers FROM batches)) n",
        "generate_series(1, (SELECT id * 5000 FROM batches)) n",
        "(SELECT generate_series(1, (SELECT id * 5000 FROM batches)) n) q",
        "(SELECT unnest(numbers) n FROM batches GROUP BY id) q",
        "(SELECT unnest(numbers) n FROM batches JOIN generate_series(1, 1) g ON g = id) q",
        "(WITH w AS MATERIALIZED (TABLE batches) SELECT unnest(numbers) n FROM w) q",
        "(SELECT e::text::int n FROM jsonb_array_elements((SELECT document FROM batches)) e) q",
    ],
)
def test_filter_keeps_the_order_of_the_elements(connections, source):
    # The filter keeps only the last 8 rows of the first chunk.
    rows = f"{source} WHERE n * 2 > 4080"
    connection, reference = connections
    for query in [
        f"SELECT n FROM {rows} LIMIT 3",
        f"SELECT array_agg(n) FROM {rows}",
        f"SELECT n, row_number() OVER () FROM {rows}",
    ]:
        assert connection.execute(query).fetchall() == reference.execute(query).fetchall(), query


@pytest.mark.parametrize(
    "join",
    [", {}", "CROSS JOIN LATERAL {}", "LEFT JOIN LATERAL {} ON true", "JOIN {} ON e ? 'note'"],
    ids=["comma", "cross", "left", "inner"],
)
def test_elements_need_no_copy_of_their_document(connections, join):
    query = f"""SELECT sum((e ->> 'amount')::int)
        FROM (SELECT jsonb_agg(jsonb_build_object('amount', n, 'note', 'an invoice line')) lines
              FROM generate_series(1, 5000) n) invoices
        {join.format("jsonb_array_elements(lines) e")}"""
    assert connections[0].execute(query).fetchall() == [(12502500,)]


@pytest.mark.parametrize(
    "source",
    [
        "notes, jsonb_array_elements(body) e",
        "notes LEFT JOIN jsonb_array_elements(body) WITH ORDINALITY e (e, n) ON true",
        "batches b (batch_id), notes CROSS JOIN unnest(string_to_array(tags, ',')) e",
        "notes, jsonb_array_elements(body) e, jsonb_array_elements_text(body) f",
        "notes CROSS JOIN jsonb_array_elements(body) e LEFT JOIN batches b (n) ON e = '1'",
        "notes JOIN jsonb_array_elements(body) e ON e <> '1'",
        "notes JOIN jsonb_array_elements(body) e ON id < 5 AND e IN (SELECT to_jsonb(id))",
        "notes LEFT JOIN jsonb_array_elements(body) e ON e = '1' AND id < 5",
    ],
)
def test_conditions_on_a_table_guard_the_expansion_of_its_documents(connections, source):
    connection, reference = connections
    for guard in [
        "kind = 'list'",
        "jsonb_typeof(body) = 'array' AND e::text <> '2'",
        "id IN (SELECT id FROM notes WHERE kind = 'list')",
        "kind = 'list' AND e IS NULL",
    ]:
        query = f"SELECT id, e::text FROM {source} WHERE {guard} ORDER BY 1, 2"
        assert connection.execute(query).fetchall() == reference.execute(query).fetchall(), query


def test_condition_sees_the_nulls_of_an_outer_join_with_expanded_documents(connections):
    query = """SELECT n FROM generate_series(1, 3) n
        LEFT JOIN (notes CROSS JOIN unnest(string_to_array(tags, ',')) e) ON id = n
        WHERE kind IS NULL ORDER BY n"""
    assert connections[0].execute(query).fetchall() == [(2,), (3,)]


VALUE_QUERIES = [
    "SELECT * FROM jsonb_array_elements('[1, 2]')",
    "SELECT value::text FROM pg_catalog.json_array_elements('[1, 2]')",
    "SELECT e.value, e, e ->> 0 AS head FROM jsonb_array_elements('[[1], [2]]') AS e",
    "SELECT jsonb_array_elements_text FROM jsonb_array_elements_text(('[1]'))",
    "SELECT * FROM json_array_elements_text('[1]') WITH ORDINALITY",
    "SELECT to_jsonb(e) FROM jsonb_array_elements('[1]') WITH ORDINALITY e",
    "SELECT to_jsonb(e), e FROM jsonb_array_elements('[1]') e (element)",
    "SELECT to_json(s) FROM generate_series(1, 2) s (n)",
    "SELECT e, count(*) FROM jsonb_array_elements_text('[1, 1]') e GROUP BY e",
    """SELECT id FROM (SELECT id, body, 'x' AS value FROM notes WHERE kind = 'list') n
    WHERE EXISTS (SELECT FROM jsonb_array_elements_text(body) WHERE value = '3')""",
]


@pytest.mark.parametrize("query", VALUE_QUERIES)
def test_column_of_json_elements_is_named_value(connections, query):
    results = []
    for connection in connections:
        with connection.transaction(force_rollback=True):
            connection.execute(f"CREATE VIEW elements AS {query}")
            cursors = [connection.execute(query), connection.execute("TABLE elements")]
            results.append([([c.name for c in r.description], r.fetchall()) for r in cursors])
    assert results[0] == results[1]


def test_json_elements_keep_the_column_name_of_a_dump_of_release_3(connections):
    query = "SELECT e.e, e.ordinality FROM jsonb_array_elements('[7]') WITH ORDINALITY e"
    assert connections[0].execute(query).fetchall() == [(7, 1)]


@pytest.mark.parametrize(
    "change", ["UPDATE batches b SET numbers = NULL FROM", "DELETE FROM batches b USING"]
)
def test_change_expands_only_the_documents_of_its_target_rows(connections, change):
    query = f"{change} notes n, jsonb_array_elements(n.body) e WHERE n.id = b.id AND e = '3'"
    for connection in connections:
        with connection.transaction(force_rollback=True):
            assert connection.execute(query).rowcount == 1


@pytest.mark.parametrize(
    "change", ["UPDATE batches b SET numbers = NULL FROM", "DELETE FROM batches b USING"]
)
def test_change_guards_the_expansion_within_a_join(connections, change):
    query = f"""{change} notes n CROSS JOIN jsonb_array_elements(n.body) e
        WHERE jsonb_typeof(n.body) = 'array' AND n.id = b.id AND e = '3'"""
    for connection in connections:
        with connection.transaction(force_rollback=True):
            assert connection.execute(query).rowcount == 1


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id, e FROM {} AND e = '3' FOR UPDATE OF notes",
        "SELECT (SELECT count(*) FROM {} AND id <= n) FROM generate_series(1, 5) n ORDER BY n",
    ],
)
def test_conditions_guard_an_expansion_that_stays_in_its_join(connections, query):
    query = query.format("notes JOIN jsonb_array_elements(body) e ON e <> '1' WHERE kind = 'list'")
    connection, reference = connections
    assert connection.execute(query).fetchall() == reference.execute(query).fetchall()


@pytest.mark.parametrize(
    "source",
    [
        "notes, jsonb_array_elements(body) e",
        "batches b (batch_id), notes, jsonb_array_elements(body) e",
        "notes, LATERAL (SELECT notes.id + 1 AS next_id) l, jsonb_array_elements(body) e",
        "notes, jsonb_array_elements(body) e JOIN batches b (batch_id) ON e <> '1'",
        "notes, jsonb_array_elements(body) f, jsonb_array_elements(f) WITH ORDINALITY e (e)",
    ],
    ids=["adjacent", "second_table", "lateral", "join", "nested"],
)
def test_conditions_guard_an_expansion_after_a_comma(connections, source):
    rows = f"{source} WHERE jsonb_typeof(body) = 'array'"
    if " f," in source:
        rows += " AND jsonb_typeof(f) = 'array'"
    connection, reference = connections
    for query in [
        f"SELECT id, e::text FROM {rows} ORDER BY 1, 2",
        f"SELECT id, e::text FROM {rows} ORDER BY 1, 2 FOR UPDATE OF notes",
        f"SELECT (SELECT count(*) FROM {rows} AND id <= n) FROM generate_series(1, 5) n ORDER BY n",
        f"SELECT n FROM generate_series(1, 5) n WHERE EXISTS (SELECT FROM {rows} AND id = n)",
        f"UPDATE batches t SET id = t.id FROM {rows} AND notes.id > t.id RETURNING t.id",
    ]:
        actual, expected = (sorted(session.execute(query)) for session in (connection, reference))
        assert actual == expected, query
