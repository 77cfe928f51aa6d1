"""Generates grouping sets over `accounts` whose keys and expressions are equal or nearly equal."""

import random

# PostgreSQL simplifies some expressions of one family to the same tree, and keeps others apart.
FAMILIES = [
    ["id", "id::bigint", "id::numeric", "id::numeric(10,2)", "id + 1.5", "id::numeric + 1.5"],
    ["id::text", "id || 'x'", "id::text || 'x'", "quote_literal(id)", "id::varchar", "id::float8"],
    ["id % 3", "id % (1 + 2)", "id::bigint % 3", "id % 3::bigint", "id % 3 + 1", "id / 3"],
    ["id IN (1, 2)", "id NOT IN (1, 2)", "NOT id IN (1, 2)", "id = ANY (ARRAY[1, 2])"]
    + ["id <> ALL ('{1,2}')", "(id = ANY (ARRAY[1, 2])) = false", "id IN (parent_id, 1, 2)"],
    ["id = 1", "id IN (1)", "NOT id <> 1", "id IN (parent_id, 1)", "(id, parent_id) = (1, 1)"]
    + ["id IS DISTINCT FROM 1", "nullif(id, 1)", "CASE id WHEN 1 THEN 1 END"],
    ["id BETWEEN 2 AND 4", "id >= 2", "id >= 2 AND id <= 4", "id NOT BETWEEN 2 AND 4", "id < 2"]
    + ["id < 2 OR id > 4", "id NOT BETWEEN SYMMETRIC 2 AND 4", "id BETWEEN 2 AND 4 AND is_active"],
    ["is_active", "NOT is_active", "is_active = true", "is_active AND true", "is_active IS NULL"]
    + ["is_active IS UNKNOWN", "NOT is_active IS NOT NULL", "is_active IS NOT DISTINCT FROM NULL"],
    ["parent_id", "coalesce(parent_id, 0)", "coalesce(NULL, parent_id, 0)", "parent_id + NULL"]
    + ["CASE WHEN true THEN parent_id END", "CASE WHEN 1 = 2 THEN id ELSE parent_id END"],
    ["name", "name::text", "upper(name)", "upper(name::text)", "length(name::varchar)"]
    + ["length(name)", "bit_length(name)", "octet_length(name)", 'upper(name COLLATE "C")'],
    ["region", "region::varchar", "region::text", 'region COLLATE "C"', "lpad(region, 6)"]
    + ["lpad(region, 6, ' ')", "trim(region)", "btrim(region)", "coalesce(region, 'all')"],
    ["region LIKE 'n%'", "region NOT LIKE 'n%'", "NOT region ~ 'n'", "region !~ 'n'"]
    + ["region LIKE ANY ('{n%}')", "region NOT LIKE ALL (ARRAY['n%'])", "region IN ('north')"],
    ["(id, parent_id) < (5, 1)", "(id, parent_id) >= (5, 1)", "(id, parent_id) IS NULL", "id < 5"]
    + ["parent_id IS NULL", "(id, parent_id) NOT IN ((5, 1))", "id <> 5", "id IN (SELECT 5)"],
    ["credit", "credit::numeric", "credit + 1", "credit::numeric + 1", "round(credit)"]
    + ["round(credit, 0)", "credit > 0", "credit < 0", "(SELECT credit + 1)"],
    ["opened_on", "opened_on::timestamp", "date_part('year', opened_on)", "opened_on + 1"]
    + ["1 + opened_on", "extract(year FROM opened_on)", "opened_on > timestamp '2024-06-01'"]
    + ["date_trunc('year', opened_on)", "opened_on::timestamptz", "to_char(opened_on, 'YYYY')"],
    ["5", "5 + 1", "2 + 3", "5::bigint", "id + 5", "'all'::text", "(SELECT 5)", "5::numeric"],
    ["o.n", "o.n + 1", "o.n::numeric", "o.n + 1.5", "id + o.n", "(SELECT o.n)", "o.n > 1", "o.m"],
]
GROUPINGS = [
    "ROLLUP ({0})",
    "ROLLUP ({0}, {1})",
    "CUBE ({0}, {1})",
    "{0}, ROLLUP ({1})",
    "id, ROLLUP ({0})",
    "GROUPING SETS (({0}), ({1}))",
    "GROUPING SETS (({0}, {1}), ({1}, {2}), ())",
    "{0}, CUBE ({1}, {2})",
    "{0}, {1}",
]
ITEM_TEMPLATES = [
    *["{}"] * 4,
    "({}) IS NULL",
    "concat({}, '!')",
    "(SELECT {})",
    "count(*) OVER (PARTITION BY {})",
    "rank() OVER (ORDER BY {})",
    "count({}) OVER ()",
    "concat({}, count(*) OVER ())",
    "concat({}, floor(random()))",
    "concat({}, generate_series(1, 2))",
    "count(*) OVER ()",
]
CONDITION_TEMPLATES = [
    "({}) IS NULL",
    "({}) IS NOT NULL",
    "count(*) > 1 OR ({}) IS NULL",
    "length(({})::text) <= count(*)",
]
BOOLEAN_TEMPLATES = ["{0}", "NOT ({0})", "({0}) AND ({0})", "({0}) AND count(*) > 0"]
BOOLEAN_TEMPLATES += ["count(*) > 1 OR ({0})", "({0}) OR ({0}) AND count(*) > 1", "({0}) = false"]


def is_boolean(expression):
    markers = (" IN ", "BETWEEN", "=", "<", ">", "is_active", " IS ", "LIKE", "~")
    return not expression.startswith("CASE") and any(marker in expression for marker in markers)


def generate_grouping_query(seed):
    generator = random.Random(seed)
    families = generator.sample(FAMILIES, generator.randint(1, 3))
    grouping = generator.choice(GROUPINGS)
    key_count = sum(f"{{{index}}}" in grouping for index in range(3))

    def choose_expression():
        family = generator.choice(families)
        return generator.choice([family[0], *family])

    keys = [choose_expression() for _ in range(key_count)]

    def generate_use(templates):
        expression = generator.choice(keys) if generator.random() < 0.6 else choose_expression()
        if is_boolean(expression):
            templates = templates + BOOLEAN_TEMPLATES
        return generator.choice(templates).format(expression)

    items = [key for key in dict.fromkeys(keys) if key == "5" or generator.random() < 0.6]
    items += [generate_use(ITEM_TEMPLATES) for _ in range(generator.randint(0, 2))]
    generator.shuffle(items)
    references = [
        items.index(key) + 1 if key == "5" or (key in items and generator.random() < 0.3) else key
        for key in keys
    ]
    items.append(generator.choice(["count(*)", "sum(id)", f"GROUPING({keys[0]})"]))
    distinct = generator.choice(["", "", "", "DISTINCT "])
    where = generator.choice(["", "", " WHERE id < 0", " WHERE id > o.n * 7"])
    query = f"SELECT {distinct}{', '.join(items)} FROM accounts{where}"
    query += f" GROUP BY {grouping.format(*references)}"
    if generator.random() < 0.35:
        query += f" HAVING {generate_use(CONDITION_TEMPLATES)}"
    if generator.random() < 0.2:
        positions = (f"{index + 1} DESC" for index in range(len(items)))
        query += f" ORDER BY {', '.join(positions)} LIMIT 3"
    if "o." not in query:
        return query
    return f"SELECT * FROM (VALUES (1, 3), (2, 3)) o (n, m), LATERAL ({query}) t"
