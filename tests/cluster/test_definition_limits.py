"""Values and definitions beyond a limit are refused, and the server continues."""

import pytest
from support.statements import expect_error


def format_nested_json(depth):
    return f"(repeat('[', {depth}) || repeat(']', {depth}))::json"


@pytest.mark.parametrize(
    "query",
    [
        "SELECT json_build_array({})",
        "SELECT json_build_object('a', {})",
        "SELECT to_json(ARRAY[{}])",
        "SELECT row_to_json(t) FROM (SELECT {} AS a) t",
        "SELECT json_agg({}) FROM generate_series(1, 2)",
        "SELECT json_object_agg(n, {}) FROM generate_series(1, 2) n",
    ],
)
def test_json_constructor_checks_the_depth(cluster, query):
    with cluster.connect() as connection:
        accepted = query.format(format_nested_json(499))
        assert connection.execute(f"SELECT ({accepted})::text::json IS NULL").fetchone() == (False,)
        with expect_error("54001"):
            connection.execute(query.format(format_nested_json(500)))


def test_brackets_in_json_strings_are_no_levels(cluster):
    with cluster.connect() as connection:
        query = """SELECT json_build_object('a', ARRAY[repeat('\\"[{', 600)], 'b', 2) ->> 'b'"""
        assert connection.execute(query).fetchone() == ("2",)


def test_deepest_domain_is_readable_on_a_replica(cluster):
    with cluster.connect() as writer:
        writer.execute("CREATE DOMAIN level_1 AS integer CHECK (VALUE > 0)")
        writer.execute(";".join(f"CREATE DOMAIN level_{n + 1} level_{n}" for n in range(1, 32)))
        with expect_error("54000"):
            writer.execute("CREATE DOMAIN level_33 AS level_32")
        writer.execute("CREATE TABLE deep (amount level_32); INSERT INTO deep VALUES (7)")
        with cluster.connect_after(writer) as reader:
            assert reader.execute("TABLE deep").fetchall() == [(7,)]


@pytest.mark.parametrize("call_depth", [0, 60])
def test_constraints_of_domains_count_as_nesting(cluster, call_depth):
    with cluster.connect() as connection, connection.transaction(force_rollback=True):
        connection.execute("CREATE DOMAIN chain_0 AS integer CHECK (VALUE > 0)")
        with expect_error("54001"):
            for level in range(1, 500 // (call_depth + 1) + 2):
                operand = "abs(" * call_depth + f"VALUE::chain_{level - 1}" + ")" * call_depth
                connection.execute(f"CREATE DOMAIN chain_{level} AS integer CHECK ({operand} > 0)")
        assert level > 3


def test_definition_with_its_types_has_a_size_limit(cluster):
    checks = " ".join(f"CHECK (VALUE <> '{index}{'x' * 60000}')" for index in range(10))
    columns = [f"c{index} wide" for index in range(120)]
    with cluster.connect() as connection:
        connection.execute(f"CREATE DOMAIN wide AS text {checks}")
        with expect_error("54000"):
            connection.execute(f"CREATE TABLE wide_rows ({', '.join(columns)})")
        connection.execute("CREATE TABLE wide_rows (first wide)")
        with expect_error("54000"):
            connection.execute("ALTER TABLE wide_rows ADD " + ", ADD ".join(columns))
        assert len(connection.execute("TABLE wide_rows").description) == 1
