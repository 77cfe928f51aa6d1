"""Generates random tables of every column type, and random lookups on them."""

import uuid
from dataclasses import dataclass, field

TYPE_OIDS = {
    **{"boolean": 16, "bytea": 17, "bigint": 20, "smallint": 21, "integer": 23, "text": 25},
    **{"real": 700, "float8": 701, "varchar": 1043, "date": 1082, "timestamp": 1114},
    **{"timestamptz": 1184, "numeric": 1700, "uuid": 2950},
}
NUMBER_TYPES = ["smallint", "integer", "bigint", "numeric", "float8"]
DAYS = [f"2025-{month:02}-{day:02}" for month in range(1, 7) for day in (1, 15, 28)]
FLOATS = ["NaN", "Infinity", "-Infinity", "0", "1e-30", "0.1", "-2.5", "3", "16777216"]
TEXTS = ["", "a", "A", "a ", "ab", "a'b", 'a"b', "a\\b", "é", "日本語", "NULL", "{x}"]
# Few values per type, so that predicates match. No two of a type are equal.
VALUES = {
    "boolean": ["t", "f"],
    "smallint": ["-32768", "32767", *map(str, range(-3, 9))],
    "integer": ["-2147483648", "2147483647", *map(str, range(-3, 30))],
    "bigint": ["-9223372036854775808", "9223372036854775807", *map(str, range(-3, 260, 7))],
    "numeric(18,4)": ["-99999999999999.9999", "0", "0.0001", "-1.5", "3", "10.25", "9"],
    "numeric(38,6)": ["9" * 27 + ".999999", "-" + "9" * 25, "0", "0.000001", "-1.5", "3", "10"],
    "real": FLOATS,
    "float8": [*FLOATS, "1e300"],
    "text": [*TEXTS, "x" * 70, "x" * 71],
    "varchar(5)": TEXTS,
    "date": DAYS,
    "timestamp": [*DAYS, "1969-12-31 23:59:59.999999", "0044-03-15 12:00 BC"],
    "timestamptz": [*(f"{day} 00:30+01" for day in DAYS), "infinity", "-infinity"],
    "uuid": [str(uuid.UUID(int=number * 2**120 + number)) for number in (0, 1, 127, 128, 255)],
    "bytea": ["\\x", "\\x00", "\\x0000", "\\x0001", "\\x00ff", "\\x01", "\\xff", "\\xffff"],
}


def get_base_type(column_type):
    return column_type.split("(")[0]


def quote_literal(text):
    return "'" + text.replace("'", "''") + "'"


@dataclass
class Lookup:
    select_list: str = "*"
    predicates: list = field(default_factory=list)
    clauses: str = ""
    parameters: list = field(default_factory=list)
    parameter_oids: list = field(default_factory=list)
    is_ordered: bool = False

    def format_sql(self, table):
        where = " WHERE " + " AND ".join(self.predicates) if self.predicates else ""
        return f"SELECT {self.select_list} FROM {table}{where}{self.clauses}"


class LookupGenerator:
    """The table has the primary key (account, day, line), and indexes on `indexed_columns`."""

    def __init__(self, random, account_type):
        self.random = random
        self.key_columns = ["account", "day", "line"]
        self.columns = {"account": account_type, "day": "date", "line": "integer"}
        self.columns |= {f"c{index}": column_type for index, column_type in enumerate(VALUES)}
        self.columns["invoice"] = "bigint"
        self.indexed_columns = ["invoice", random.choice(list(self.columns)[3:-1])]
        self.row_count = 0

    def format_columns(self):
        columns = ", ".join(f"{name} {column_type}" for name, column_type in self.columns.items())
        return f"{columns}, PRIMARY KEY ({', '.join(self.key_columns)})"

    def generate_value(self, column):
        if column in ("line", "invoice"):
            return str(self.random.randrange(self.row_count // (3 if column == "invoice" else 1)))
        return self.random.choice(VALUES[self.columns[column]])

    def generate_rows(self, row_count, days=DAYS):
        """Each row maps column names to texts."""
        first_line = self.row_count
        self.row_count += row_count
        return [
            {
                name: None
                if name not in self.key_columns and self.random.random() < 0.15
                else self.generate_value(name)
                for name in self.columns
            }
            | {"day": self.random.choice(days), "line": str(line)}
            for line in range(first_line, self.row_count)
        ]

    def generate_lookup(self):
        random = self.random
        lookup = Lookup()
        self.uses_parameters = random.random() < 0.6
        constant_columns = []
        columns = random.choice(
            [["account"], ["account", "day"], ["account", "day", "day"], self.key_columns]
            + [[column] for column in self.indexed_columns]
        ) + random.sample(list(self.columns), random.choice([0, 0, 1, 2]))
        for index, column in enumerate(columns):
            is_equality = random.random() < (0.7 if index == 0 else 0.3)
            operator = "=" if is_equality else self.choose_operator()
            lookup.predicates.append(self.generate_predicate(lookup, column, operator))
            constant_columns += [column] * is_equality
        if random.random() < 0.35:
            order = self.generate_aggregates(lookup)
        else:
            order = self.generate_projection(lookup, constant_columns)
        if order:
            lookup.is_ordered = True
            lookup.clauses += " ORDER BY " + ", ".join(order)
            for clause in ("LIMIT", "OFFSET")[: random.randrange(3)]:
                count = random.choice(["0", "1", "3", "50", "1500"])
                lookup.clauses += f" {clause} {self.generate_operand(lookup, 'bigint', count)}"
        return lookup

    def choose_operator(self):
        comparisons = ["<", "<=", ">", ">=", "<>", "BETWEEN"]
        return self.random.choice([*comparisons, "IN", "IN", "ANY", "IS NULL", "IS NOT NULL"])

    def add_parameter(self, lookup, text, type_oid):
        lookup.parameters.append(None if self.random.random() < 0.02 else text)
        lookup.parameter_oids.append(type_oid)
        return f"${len(lookup.parameters)}"

    def generate_operand(self, lookup, base_type, text):
        style = self.random.choice(["untyped", "untyped", "typed", "cast"])
        is_number = base_type in NUMBER_TYPES and text.lstrip("-").replace(".", "").isdigit()
        if style == "typed" and is_number and len(text) < 5 and "." not in text:
            base_type = self.random.choice(NUMBER_TYPES[:4])
        cast = f"::{base_type}" if style == "cast" else ""
        if self.uses_parameters:
            type_oid = TYPE_OIDS[base_type] if style == "typed" else 0
            return self.add_parameter(lookup, text, type_oid) + cast
        if style == "typed":
            return text if is_number else f"{base_type} {quote_literal(text)}"
        return quote_literal(text) + cast

    def generate_predicate(self, lookup, column, operator):
        base_type = get_base_type(self.columns[column])
        if operator.startswith("IS"):
            return f"{column} {operator}"
        if base_type == "boolean" and operator == "<>":
            return self.random.choice([column, f"NOT {column}", f"{column} <> true"])
        count = {"BETWEEN": 2, "IN": self.random.randint(1, 4), "ANY": self.random.randint(0, 4)}
        texts = [self.generate_value(column) for _ in range(count.get(operator, 1))]
        if operator == "ANY":
            elements = [text.replace("\\", "\\\\").replace('"', '\\"') for text in texts]
            array = "{" + ",".join([f'"{text}"' for text in elements] + ["NULL"]) + "}"
            if self.uses_parameters:
                return f"{column} = ANY({self.add_parameter(lookup, array, 0)})"
            return f"{column} = ANY({quote_literal(array)})"
        if base_type in NUMBER_TYPES[:4] and self.random.random() < 0.05:
            operands = [self.random.choice(["2.999999999", "3.0"]) for _ in texts]
        else:
            operands = [self.generate_operand(lookup, base_type, text) for text in texts]
        if operator == "IN":
            return f"{column} IN ({', '.join(operands)})"
        return f"{column} {operator} {' AND '.join(operands)}"

    def add_direction(self, key):
        return key + self.random.choice(["", " ASC", " DESC", " NULLS FIRST", " DESC NULLS LAST"])

    def generate_projection(self, lookup, constant_columns):
        """Returns the sort keys, which are none or give a total order."""
        random = self.random
        if random.random() < 0.85:
            lookup.select_list = ", ".join(random.sample(list(self.columns), random.randint(1, 4)))
        style = random.choice(["none", "key", "key", "other"])
        if style == "none":
            return []
        if style == "other":
            keys = random.sample(list(self.columns), random.randint(0, 2)) + ["line"]
            return [self.add_direction(key) for key in keys]
        direction = random.choice(["", " DESC"])
        return [
            column + direction
            for column in self.key_columns
            if column not in constant_columns or random.random() < 0.3
        ]

    def generate_aggregates(self, lookup):
        """Returns the sort keys, which are none or give a total order."""
        random = self.random
        months = [
            f"date_trunc('month', {name}){cast}"
            for name, column_type in self.columns.items()
            if column_type in ("date", "timestamp", "timestamptz")
            for cast in ("", "::date")
        ]
        keys = random.sample([*self.columns, *months], random.randint(0, 2))
        aggregates = ["count(*)"]
        for name, column_type in random.sample(list(self.columns.items()), 3):
            functions = ["count"] + ["min", "max"] * (column_type not in ("boolean", "uuid"))
            functions += ["sum"] * 3 * (get_base_type(column_type) in NUMBER_TYPES[:4])
            aggregates.append(f"{random.choice(functions)}({name})")
        lookup.select_list = ", ".join([*keys, *aggregates, "count(line) AS total"])
        if not keys:
            return []
        references = [random.choice([key, str(index + 1)]) for index, key in enumerate(keys)]
        lookup.clauses = " GROUP BY " + ", ".join(references)
        first_keys = random.sample([*aggregates, "total"], random.randint(0, 1))
        return [self.add_direction(key) for key in first_keys + references] * random.randint(0, 1)
