"""Generates the tables of a billing portal, and random key-driven queries on them."""

from dataclasses import dataclass, field

from support.lookup_generator import Lookup

CUSTOMER_COUNT = 40
INVOICE_COUNT = 5000
PRODUCT_COUNT = 30
MONTHS = range(1, 7)
SQL_TYPES = {"int": "bigint", "numeric": "numeric", "text": "text", "date": "date"}


@dataclass
class Table:
    definition: str
    rows: str
    #: Maps each column to its domain, which is a key of `KINDS`.
    columns: dict
    #: Identifies a row. It is the primary key unless the table has none.
    key: tuple
    #: The columns that lead the primary key or an index.
    access_columns: tuple


KINDS = {
    **{"customer": "int", "invoice": "int", "count": "int", "product": "text", "word": "text"},
    **{"money": "numeric", "day": "date", "time": "timestamp", "flag": "bool"},
}
TABLES = {
    "customers": Table(
        "id integer PRIMARY KEY, parent bigint, name varchar(20), credit numeric(30,2)",
        f"n, nullif(n * 7 % 45, 3), nullif('w' || n % 9, 'w0'), nullif(n % 7, 0) * 12.5"
        f" FROM generate_series(0, {CUSTOMER_COUNT - 1}) n",
        {"id": "customer", "parent": "customer", "name": "word", "credit": "money"},
        ("id",),
        ("id", "parent"),
    ),
    "invoices": Table(
        "customer bigint, day date, id bigint, total numeric(18,4), paid_at timestamp,"
        " is_open boolean, PRIMARY KEY (customer, day, id)",
        "n * n % 997 % 37, date '2025-01-01' + n * 31 % 60 * 3, n, nullif(n % 41, 0) * 1.25 - 9,"
        " timestamp '2025-01-01' + nullif(n % 50, 7) * interval '83 hours', nullif(n % 3, 2) = 0"
        f" FROM generate_series(0, {INVOICE_COUNT - 1}) n",
        {"customer": "customer", "day": "day", "id": "invoice", "total": "money"}
        | {"paid_at": "time", "is_open": "flag"},
        ("customer", "day", "id"),
        ("customer", "id"),
    ),
    "items": Table(
        "invoice integer, line smallint, product text, quantity integer, price numeric(10,3),"
        " PRIMARY KEY (invoice, line)",
        "n, m, nullif('p' || (n + m * 5) % 33, 'p4'), nullif((n + m) % 8, 7), (n * m % 23) * 0.125"
        f" FROM generate_series(0, {INVOICE_COUNT - 1}) n, generate_series(1, 3) m"
        " WHERE m <= n % 4",
        {"invoice": "invoice", "line": "count", "product": "product", "quantity": "count"}
        | {"price": "money"},
        ("invoice", "line"),
        ("invoice",),
    ),
    "products": Table(
        "code varchar(8) PRIMARY KEY, label text, owner integer",
        f"'p' || n, 'w' || n % 6, nullif(n, 5) FROM generate_series(0, {PRODUCT_COUNT - 1}) n",
        {"code": "product", "label": "word", "owner": "customer"},
        ("code",),
        ("code",),
    ),
    "notes": Table(
        "invoice bigint, ordinal integer, body text",
        "nullif(n * 3 % 1700, 9), n, 'w' || n % 11 FROM generate_series(0, 2500) n",
        {"invoice": "invoice", "ordinal": "count", "body": "word"},
        ("ordinal",),
        ("invoice",),
    ),
}

#: Templates by result kind. Each placeholder is an expression of the kind that it names.
TEMPLATES = {
    "int": [
        *("({int} + {int})", "({int} - {int})", "({int}::bigint * {int})", "(- {int})"),
        *("({int} / nullif({int}, 0))", "({int} % 7)", "abs({int})", "length({text})"),
        *("{numeric}::bigint", "({date} - {date})", "{bool}::integer", "strpos({text}, '1')"),
    ],
    "numeric": [
        *("({numeric} + {numeric})", "({numeric} - {int})", "({numeric} * {int})"),
        *("({numeric} * 1.19)", "round({numeric}, 1)", "round({numeric})", "trunc({numeric}, 2)"),
        *("({numeric} / 3)", "(- {numeric})", "{numeric}::numeric(30,1)", "{int}::numeric"),
        *("extract(month FROM {date})", "{numeric}::text::numeric", "{int}::float8::numeric"),
    ],
    "text": [
        *("({text} || {text})", "({text} || {int})", "upper({text})", "{numeric}::text"),
        *("to_char({numeric}, 'FM999G990D00')", "to_char({timestamp}, 'DD Mon YYYY')"),
        *("concat({text}, {bool}, {date})", "concat_ws('-', {text}, {numeric})", "{bool}::text"),
        *("lpad({text}, 5, '0')", "substr({text}, 2)", "replace({text}, 'w', 'é')"),
    ],
    "date": [
        *("({date} + ({int} % 40)::integer)", "{timestamp}::date"),
        *("date_trunc('month', {date})::date", "date_trunc('month', {timestamp})::date"),
    ],
    "timestamp": ["({date} + interval '36 hours')", "date_trunc('month', {timestamp})"],
    "bool": [
        *("({bool} AND {bool})", "({bool} OR {bool})", "(NOT {bool})", "({bool} IS NOT TRUE)"),
        *("({int} < {int})", "({numeric} >= {numeric})", "({numeric} <> {int})"),
        *("({text} <= {text})", "({text} LIKE 'w%1')", "({text} NOT ILIKE 'W_')"),
        *("({date} > {timestamp})", "({int} BETWEEN {int} AND {int})", "({text} IS NULL)"),
        *("({int} NOT IN ({int}, {int}))", "({numeric} IS DISTINCT FROM {numeric})"),
        *("(({int}, {text}) >= ({int}, {text}))", "({int} <> ALL (ARRAY[{int}, {int}]))"),
    ],
}
GENERIC_TEMPLATES = [
    *("coalesce({T}, {T})", "nullif({T}, {T})", "CASE WHEN {bool} THEN {T} ELSE {T} END"),
    "CASE {int} % 3 WHEN 0 THEN {T} WHEN 1 THEN {T} END",
]
AGGREGATES = [
    *("count(*)", "count({text})", "sum({int})", "sum({numeric})", "avg({numeric})", "min({text})"),
    *(
        "max({date})",
        "count(DISTINCT {int})",
        "sum({int}) FILTER (WHERE {bool})",
        "bool_or({bool})",
    ),
]


def create_tables(connection, is_partitioned):
    for name, table in TABLES.items():
        has_partitions = is_partitioned and name == "invoices"
        suffix = " PARTITION BY RANGE (day)" * has_partitions
        connection.execute(f"CREATE TABLE {name} ({table.definition}){suffix}")
        for month in MONTHS if has_partitions else ():
            bounds = f"FROM ('2025-{month:02}-01') TO ('2025-{month + 1:02}-01')"
            connection.execute(f"ALTER TABLE {name} ADD PARTITION p{month} FOR VALUES {bounds}")
        connection.execute(f"INSERT INTO {name} SELECT {table.rows}")
        for column in set(table.access_columns) - {table.key[0]}:
            connection.execute(f"CREATE INDEX ON {name} ({column})")


@dataclass
class Select:
    """The FROM and WHERE of a query."""

    #: Maps the columns that it can read, outer ones included, to their domains.
    columns: dict
    sql: str = ""
    conditions: list = field(default_factory=list)
    #: Expressions that identify a row.
    key: list = field(default_factory=list)

    def format_clauses(self):
        return (
            f"FROM {self.sql}" + " WHERE " * bool(self.conditions) + " AND ".join(self.conditions)
        )


class PortalGenerator:
    """The result of each query is deterministic, and no expression fails."""

    def __init__(self, random):
        self.random = random

    def generate_query(self):
        """Returns the SQL, and a `Lookup` that has its parameters."""
        random = self.random
        self.lookup = Lookup()
        self.alias_count = 0
        self.uses_parameters = random.random() < 0.5
        select = self.generate_from({}, join_count=random.choice([0, 0, 1, 1, 2, 3]))
        generate = random.choice(
            [self.generate_page] * 4
            + [self.generate_list, self.generate_groups, self.generate_distinct] * 2
            + [self.generate_union]
        )
        return generate(select), self.lookup

    def generate_constant(self, domain):
        random = self.random
        day = f"2025-{random.choice(MONTHS):02}-{random.randint(1, 28):02}"
        text = {
            "customer": random.randrange(-1, CUSTOMER_COUNT),
            "invoice": random.randrange(random.choice([50, 1700, INVOICE_COUNT + 20])),
            "count": random.randrange(5),
            "product": f"p{random.randrange(PRODUCT_COUNT + 2)}",
            "word": f"w{random.randrange(10)}",
            "money": random.choice(["0", "1.25", "12.50", "-2.75", "0.3751"]),
            "day": day,
            "time": f"{day} 11:00",
            "flag": random.choice(["true", "false"]),
        }[domain]
        sql_type = SQL_TYPES.get(KINDS[domain], KINDS[domain])
        if not self.uses_parameters:
            return f"({text})" if isinstance(text, int) else f"{sql_type} '{text}'"
        self.lookup.parameters.append(None if random.random() < 0.02 else str(text))
        self.lookup.parameter_oids.append(0)
        return f"${len(self.lookup.parameters)}::{sql_type}"

    def expand_template(self, template, columns, depth=1):
        first, *rest = template.split("{")
        parts = (part.split("}") for part in rest)
        return first + "".join(self.generate_expression(k, columns, depth) + t for k, t in parts)

    def generate_expression(self, kind, columns, depth=2):
        random = self.random
        if depth > 0 and kind == "bool" and random.random() < 0.12:
            return self.generate_subquery_test(columns)
        if depth > 0 and kind == "int" and random.random() < 0.06:
            inner = self.generate_from(columns)
            # An aggregate of outer columns alone would belong to the outer query.
            own = f"length({inner.key[0]}::text)"
            function = random.choice(["count", "max"])
            value = self.generate_expression("int", inner.columns, 0)
            return f"(SELECT {function}({own} + {value}) {inner.format_clauses()})"
        if depth > 0 and random.random() < 0.7:
            generic = [template.replace("{T}", f"{{{kind}}}") for template in GENERIC_TEMPLATES]
            if kind != "numeric":
                generic.append(f"greatest({{{kind}}}, {{{kind}}})")
            template = random.choice(TEMPLATES[kind] * 2 + generic)
            return self.expand_template(template, columns, depth - 1)
        names = [name for name, domain in columns.items() if KINDS[domain] == kind]
        if names and random.random() < 0.8:
            return random.choice(names)
        return self.generate_constant(random.choice([d for d in KINDS if KINDS[d] == kind]))

    def generate_subquery_test(self, columns):
        inner = self.generate_from(columns)
        if self.random.random() < 0.5:
            return f"{self.random.choice(['', 'NOT '])}EXISTS (SELECT 1 {inner.format_clauses()})"
        operator = self.random.choice(["IN", "NOT IN", "> ALL", "< ANY"])
        operand, value = (self.generate_expression("int", s, 0) for s in (columns, inner.columns))
        return f"({operand} {operator} (SELECT {value} {inner.format_clauses()}))"

    def generate_bound(self, table, alias, outer):
        """Returns a condition that bounds `alias` by a key, with columns of `outer` if it can."""
        random = self.random

        def generate_operand(column):
            names = [name for name, domain in outer.items() if domain == table.columns[column]]
            return random.choice(names) if names else self.generate_constant(table.columns[column])

        def generate_equality(column):
            return f"{alias}.{column} = {generate_operand(column)}"

        column = random.choice(table.access_columns)
        style = random.choice(["="] * 6 + ["key", "IN", "ANY", "OR", "range", "query"])
        if style == "key":
            return " AND ".join(map(generate_equality, dict.fromkeys((column, *table.key))))
        if style in ("IN", "ANY"):
            operands = ", ".join(generate_operand(column) for _ in range(random.randint(2, 3)))
            return f"{alias}.{column} " + (
                f"IN ({operands})" if style == "IN" else f"= ANY (ARRAY[{operands}])"
            )
        if style == "OR":
            first, second = map(generate_equality, (column, random.choice(table.access_columns)))
            extra = f" AND {generate_equality(table.key[-1])}" if random.random() < 0.3 else ""
            return f"({first} OR {second}{extra})"
        if style == "range" and table is TABLES["items"]:
            start = generate_operand(column)
            return f"{alias}.{column} BETWEEN {start} AND {start} + 3"
        if style == "query":
            inner = self.generate_from({})
            names = [name for name, d in inner.columns.items() if d == table.columns[column]]
            if names:
                return f"{alias}.{column} IN (SELECT {names[0]} {inner.format_clauses()})"
            return f"{generate_equality(column)} AND EXISTS (SELECT {inner.format_clauses()})"
        return generate_equality(column)

    def choose_table(self, outer):
        """Prefers a table that the columns of `outer` bound, and of which they match few rows."""
        domains = set(outer.values())
        names = [
            name
            for name, table in TABLES.items()
            if all(table.columns[column] in domains for column in table.access_columns)
        ]
        self.alias_count += 1
        name = self.random.choice(names or [*TABLES, "invoices", "invoices"])
        return name, TABLES[name], f"t{self.alias_count}"

    def generate_from(self, outer, join_count=0):
        random = self.random
        name, table, alias = self.choose_table(outer)
        own = {f"{alias}.{column}": domain for column, domain in table.columns.items()}
        select = Select(outer | own, f"{name} {alias}", [self.generate_bound(table, alias, outer)])
        select.key = [f"{alias}.{column}" for column in table.key]
        if name == "invoices" and random.random() < 0.4:
            operator = random.choice(["<", "<=", ">", ">=", "="])
            day = self.generate_constant(random.choice(["day", "day", "time"]))
            cast = "::timestamptz" * (random.random() < 0.2)
            select.conditions.append(f"{alias}.day {operator} {day}{cast}")
        for _ in range(join_count):
            self.add_join(select)
        if random.random() < 0.35:
            select.conditions.append(self.generate_expression("bool", select.columns, 1))
        return select

    def add_join(self, select):
        random = self.random
        kind = random.choice(["JOIN", "LEFT JOIN"])
        name, table, alias = self.choose_table(select.columns)
        if name == "invoices" or random.random() < 0.25:
            inner = self.generate_from(select.columns, random.choice([0, 0, 1]))
            own = [name for name in inner.columns if name not in select.columns]
            outputs = ", ".join(f"{name} AS c{index}" for index, name in enumerate(own))
            select.sql += (
                f" {kind} LATERAL (SELECT {outputs}, 1 AS one {inner.format_clauses()}"
                f"{self.generate_limit(inner, ['1', '3'])}) {alias} ON true"
            )
            select.columns |= {f"{alias}.c{i}": inner.columns[name] for i, name in enumerate(own)}
            select.columns[f"{alias}.one"] = "count"
            select.key += [f"{alias}.c{own.index(name)}" for name in inner.key]
            return
        condition = self.generate_bound(table, alias, select.columns)
        select.columns |= {f"{alias}.{column}": domain for column, domain in table.columns.items()}
        if random.random() < 0.3:
            condition += f" AND {self.generate_expression('bool', select.columns, 1)}"
        if kind == "LEFT JOIN" and "LATERAL" not in select.sql and random.random() < 0.2:
            right = f"({select.sql})" if "JOIN" in select.sql else select.sql
            select.sql = f"{name} {alias} RIGHT JOIN {right} ON {condition}"
        else:
            select.sql += f" {kind} {name} {alias} ON {condition}"
        select.key += [f"{alias}.{column}" for column in table.key]

    def generate_limit(self, select, counts):
        """The order is total, and often begins with a part of the first table's key."""
        random = self.random
        direction = random.choice(["", " DESC"])
        start = random.choice([0, 0, 1])
        keys = [key + direction for key in select.key[start : random.randint(1, 4)]]
        if random.random() < 0.3:
            keys.append(random.choice(list(select.columns)) + random.choice(["", " NULLS FIRST"]))
        keys += [key + direction for key in select.key if key + direction not in keys]
        offset = f" OFFSET {random.choice(counts)}" if random.random() < 0.2 else ""
        return f" ORDER BY {', '.join(keys)} LIMIT {random.choice(counts)}{offset}"

    def generate_outputs(self, columns):
        kinds = self.random.choices(list(TEMPLATES), k=self.random.randint(1, 3))
        return ", ".join(self.generate_expression(kind, columns) for kind in kinds)

    def generate_page(self, select):
        random = self.random
        key = [name for name in select.key if name.startswith(select.key[0].split(".")[0] + ".")]
        if random.random() < 0.5 and "notes" not in select.sql:
            start = random.randrange(len(key))
            operator = random.choice(["<", "<=", ">", ">="])
            values = [self.generate_constant(select.columns[name]) for name in key[start:]]
            keyset = f"({', '.join(key[start:])}) {operator} ({', '.join(values)})"
            if len(values) > 1 and random.random() < 0.3:
                first, second = key[start : start + 2]
                keyset = (
                    f"({first} {operator[0]} {values[0]} OR {first} = {values[0]}"
                    f" AND {second} {operator} {values[1]} AND {values[-1]} IS NOT NULL)"
                )
            # Removing the first condition would leave its parameters without a type.
            is_bound = start == 0 and not self.uses_parameters
            select.conditions[:is_bound] = [keyset]
        self.lookup.is_ordered = True
        outputs = f"{', '.join(select.key)}, {self.generate_outputs(select.columns)}"
        limit = self.generate_limit(select, ["1", "2", "10", "40"])
        return f"SELECT {outputs} {select.format_clauses()}{limit}"

    def generate_list(self, select):
        random = self.random
        outputs = self.generate_outputs(select.columns)
        if random.random() < 0.4:
            order = f"ORDER BY {', '.join(select.key)}"
            group = f"PARTITION BY {random.choice(list(select.columns))}"
            call = self.expand_template(random.choice(AGGREGATES[:7]), select.columns, 0)
            outputs += random.choice(
                [
                    f", row_number() OVER ({group} {order})",
                    f", {call} OVER ({order} ROWS UNBOUNDED PRECEDING)",
                    f", {call} OVER (ORDER BY {random.choice(list(select.columns))} DESC)",
                    f", {call} OVER ({group})",
                ]
            )
        return f"SELECT {outputs} {select.format_clauses()}"

    def generate_keys(self, select, count):
        """Equal numerics could differ in their scale, so a key is never a computed numeric."""
        kinds = self.random.choices(["int", "text", "date", "bool"], k=count)
        return [self.generate_expression(kind, select.columns, 1) for kind in kinds]

    def generate_groups(self, select):
        random = self.random
        keys = self.generate_keys(select, random.randint(0, 2))
        calls = [self.expand_template(t, select.columns) for t in random.sample(AGGREGATES, 2)]
        if random.random() < 0.2:
            call = f"string_agg({{text}}, ',' ORDER BY {', '.join(select.key)})"
            calls.append(self.expand_template(call, select.columns))
        groups = " GROUP BY " + ", ".join(map(str, range(1, len(keys) + 1))) if keys else ""
        having = " HAVING count(*) > 1" * (random.random() < 0.2)
        return f"SELECT {', '.join(keys + calls)} {select.format_clauses()}{groups}{having}"

    def generate_distinct(self, select):
        if self.random.random() < 0.5:
            keys = ", ".join(self.generate_keys(select, 2))
            return f"SELECT DISTINCT {keys} {select.format_clauses()}"
        self.lookup.is_ordered = True
        first = self.random.choice([*select.key[:2], *self.random.sample(list(select.columns), 1)])
        key = ", ".join(select.key)
        return (
            f"SELECT DISTINCT ON ({first}) {key} {select.format_clauses()}"
            f" ORDER BY {first}, {key}{self.random.choice(['', ' LIMIT 3'])}"
        )

    def generate_union(self, select):
        inputs = [
            f"SELECT {self.expand_template('{int}, {text}', side.columns)} {side.format_clauses()}"
            for side in (select, self.generate_from({}))
        ]
        return self.random.choice([" UNION ", " UNION ALL "]).join(inputs)
