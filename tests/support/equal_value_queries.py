"""Generates queries over values that are equal but print differently: 0 and -0, or 3.0 and 3.00."""

import random

ZEROS_SCHEMA = [
    "CREATE TABLE zeros (id integer PRIMARY KEY, f float8, r real, i smallint, b bigint, "
    "n numeric(9,2), m numeric(12,4))",
    "INSERT INTO zeros VALUES (1, 0, '-0', 0, 0, 0, 0), (2, '-0', 0, 3, 3, 3, 3), "
    "(3, 3, 3, 4, 4, 4, 3), (4, NULL, NULL, NULL, NULL, NULL, NULL), "
    "(5, '-0', '-0', 1, 2, 2.5, 2.5), (6, 0, 0, 2, 1, 1, 2)",
]
FLOATS = ["{0}.f", "{0}.f", "{0}.r", "(-{0}.f)", "({0}.f * {0}.r)", "({0}.id * '-0'::float8)"]
FLOATS += ["({0}.id * 0::float8)", "coalesce({0}.f, '-0')", "coalesce({0}.f, 0)"]
FLOATS += ["CASE WHEN {0}.id < 3 THEN 0 ELSE '-0'::float8 END", "(ARRAY[{0}.f])[1]"]
# {a} and {c} read the row x, and {b} the row y. No query depends on the order of rows.
ZERO_TEMPLATES = [
    "SELECT {a}, {c}, {a}::text || {c}::text, ARRAY[{a}, {c}] FROM zeros x",
    "SELECT min({a}::text), min({c}::text), sum({a}), sum({c}), avg({a}) FROM zeros x GROUP BY id",
    "SELECT sum({a}), sum({c}) FILTER (WHERE id = {id}), count(DISTINCT {a}::text) FROM zeros x",
    "SELECT {a}::text, {c}::text, count(*) FROM zeros x GROUP BY 1, 2",
    "SELECT id, {a}, {c} FROM zeros x WHERE {a} = 0 AND id >= {id}",
    "SELECT id, {a} FROM zeros x ORDER BY {a}, id LIMIT {id}",
    "SELECT {a}, lag({a}) OVER w, sum({c}) OVER w FROM zeros x "
    "WINDOW w AS (PARTITION BY {a} ORDER BY {c}, id)",
    "SELECT min({a}) OVER w, max({c}) OVER w FROM zeros x WINDOW w AS (ORDER BY id)",
    "SELECT min({a} ORDER BY id), max({c} ORDER BY id DESC) FROM zeros x WHERE id <= {id}",
    "SELECT {a}, {b} FROM zeros x {join} zeros y ON {a} = {b} WHERE {b}::text LIKE '-%'",
    "SELECT id, (SELECT {a}), (SELECT {a}::text || {c}::text) FROM zeros x",
    "SELECT id, (SELECT max({a}::text || {b}::text) FROM zeros y WHERE {b} = {a}) FROM zeros x",
    "SELECT id, (SELECT {a} FROM zeros y WHERE y.id = {id} AND {b} = {a}) FROM zeros x",
    "SELECT id FROM zeros x WHERE {negation} EXISTS (SELECT FROM zeros y "
    "WHERE y.id = {id} AND atan2({a}, -1) = atan2({b}, -1))",
    "SELECT id FROM zeros x WHERE ({a}::text, 1) {negation} IN "
    "(SELECT {b}::text, 1 FROM zeros y WHERE y.id = {id})",
    "SELECT id, {a}::text IN (SELECT {c}::text FROM zeros y) FROM zeros x",
    "SELECT id, (SELECT (SELECT {a}::text || {b}::text) FROM zeros y WHERE y.id = {id}) "
    "FROM zeros x",
    "SELECT x.id, t.* FROM zeros x, LATERAL (SELECT {a}, {b} FROM zeros y WHERE {b} >= {a} "
    "ORDER BY y.id LIMIT 2) t",
    "SELECT x.id, t.* FROM zeros x LEFT JOIN LATERAL (SELECT {a}::text, count(*) FROM zeros y "
    "WHERE {b} = {c} GROUP BY y.i) t ON true",
    "SELECT id, v FROM zeros x, unnest(ARRAY[{a}, {c}]) v",
    "SELECT id, '-0' IN (SELECT unnest(v)::text) FROM (SELECT id, ARRAY[{a}] v FROM zeros x) t",
    "SELECT id, (WITH RECURSIVE w (level, v) AS (SELECT 0, {a} UNION ALL "
    "SELECT level + 1, (SELECT -v) FROM w WHERE level < 2) "
    "SELECT array_agg(v ORDER BY level) FROM w) FROM zeros x",
    "SELECT id, {a} FROM zeros x EXCEPT {all} SELECT id, {b} FROM zeros y WHERE id > {id}",
    "SELECT id, {a} FROM zeros x INTERSECT {all} SELECT id, {a} FROM zeros x WHERE id <= {id}",
    "SELECT x.id, t.* FROM zeros x, LATERAL (SELECT {a} EXCEPT {all} "
    "SELECT {b} FROM zeros y WHERE y.id = {id}) t",
    "SELECT id, {a} FROM zeros x UNION {all} SELECT -id, {b} FROM zeros y",
    "SELECT id, greatest({a}, {c}), least({a}, {c}), nullif({a}, 1) FROM zeros x",
]
NUMBERS = ["i", "b", "n", "m", "n::numeric", "m + 0", "m::numeric(9,2)", "round(m, 1)", "-(-n)"]
NUMBERS += ["coalesce(n, n)", "coalesce(n, m)", "nullif(m, 7)", "greatest(m, m)", "m::float8"]
NUMBERS += ["CASE WHEN id > 0 THEN m END", "CASE WHEN id > 0 THEN m ELSE m END", "(ARRAY[m])[1]"]
INPUT_TEMPLATES = [
    *["SELECT {} v FROM zeros"] * 3,
    "SELECT max({}) v FROM zeros GROUP BY id",
    "SELECT sum({}) v FROM zeros GROUP BY id",
    "SELECT any_value({}) v FROM zeros GROUP BY id",
    "SELECT min({}) OVER (PARTITION BY id) v FROM zeros",
    "SELECT lag({}) OVER (ORDER BY id) v FROM zeros",
    "SELECT (SELECT {}) v FROM zeros",
    "SELECT {0} v FROM zeros UNION ALL SELECT {0} FROM zeros",
]
JOINS = ["JOIN", "JOIN", "JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]


def generate_zero_query(seed):
    generator = random.Random(seed)
    return generator.choice(ZERO_TEMPLATES).format(
        a=generator.choice(FLOATS).format("x"),
        b=generator.choice(FLOATS).format("y"),
        c=generator.choice(FLOATS).format("x"),
        id=generator.randint(1, 6),
        join=generator.choice(JOINS),
        negation=generator.choice(["", "NOT"]),
        all=generator.choice(["", "ALL"]),
    )


def generate_using_query(seed):
    generator = random.Random(seed)

    def generate_input():
        return f"({generator.choice(INPUT_TEMPLATES).format(generator.choice(NUMBERS))})"

    query = f"SELECT v FROM {generate_input()} t0"
    for index in range(1, generator.randint(2, 3)):
        query += f" {generator.choice(JOINS)} {generate_input()} t{index} USING (v)"
    return query
