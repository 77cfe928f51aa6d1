"""Generates comparisons of casts and arithmetic with boundary values. An optimizer that moves a
cast or a constant to the other operand, or infers a bound from another comparison, must be exact.
"""

import random

# Each list is a column of the table `extremes`, and the source of that type's constants.
VALUES = {
    "int2": "0; 1; -1; 2; -3; 32767; -32768",
    "int4": "0; 1; -1; 2; -3; 32768; 16777217; 2147483647; -2147483647; -2147483648",
    "int8": """0; 1; -1; 2; 2147483648; 9007199254740993; 9223372036854775807;
        -9223372036854775807; -9223372036854775808""",
    "numeric(6,2)": "0; 1; -1; 0.5; 1.49; 1.5; -2.5; 9999.99; -9999.99",
    "numeric(38,10)": f"0; 1; 1.4999999999; 1.5; 2147483647.5; {'9' * 28}; -{'9' * 28}.9999999999",
    "float4": "0; 1; -1; 0.1; 1.5; 16777216; 3.4e38; Infinity; -Infinity; NaN",
    "float8": "0; 1; -1; 0.1; 2.5; 9007199254740992; 1e-300; Infinity; -Infinity; NaN",
    "date": "2026-01-01; 2026-01-02; 1969-12-31; 0001-01-01 BC; 9999-12-31; infinity; -infinity",
    "timestamp": """2026-01-01; 2026-01-01 10:00; 2026-01-01 23:59:59.999999; 1969-12-31 12:00;
        0001-01-01 01:00 BC; infinity; -infinity""",
    "timestamptz": "2026-01-01; 2026-01-01 00:00+05; 1969-12-31 23:59:59.5; infinity; -infinity",
}
TYPES = list(VALUES)
NUMBER_TYPES, TIME_TYPES = TYPES[:7], TYPES[7:]
ROW_COUNT = 11
COMPARISONS = ["=", "=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"]


def get_values(type_name):
    return [f"'{text.strip()}'::{type_name}" for text in VALUES[type_name].split(";")]


def generate_extremes_schema():
    columns = ", ".join(f"c{index} {type_name}" for index, type_name in enumerate(TYPES))
    yield f"CREATE TABLE extremes (id integer PRIMARY KEY, {columns})"
    padded = [get_values(type_name) + ["NULL"] * ROW_COUNT for type_name in TYPES]
    for row in range(ROW_COUNT):
        yield f"INSERT INTO extremes VALUES ({row}, {', '.join(values[row] for values in padded)})"


class ExtremeGenerator:
    """Draws few types for each query, so that its comparisons share columns."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.is_number = self.random.random() < 0.7
        self.types = self.random.choices(NUMBER_TYPES if self.is_number else TIME_TYPES, k=2)

    def choose(self, *alternatives):
        return self.random.choice(alternatives)

    def generate_constant(self):
        return self.choose(*get_values(self.choose(*self.types)) * 3, f"NULL::{self.types[0]}")

    def generate_value(self, alias):
        value = f"{alias}.c{TYPES.index(self.choose(*self.types))}"
        for _ in range(self.choose(0, 0, 1, 1, 2)):
            constant = self.generate_constant()
            forms = [f"{value}::{self.choose(*self.types)}"] * 2 + [f"least({value}, {constant})"]
            if self.is_number:
                operator = self.choose("+", "-", "*")
                forms += [f"({value} {operator} {constant})", f"({constant} {operator} {value})"]
                forms += [f"(-{value})", f"({value} * {self.choose(-1, 0, 2)})", f"round({value})"]
            else:
                forms += [f"date_trunc('{self.choose('hour', 'day', 'year')}', {value})"]
                forms += [f"({value} + INTERVAL '1 hour')", f"{value}::date"]
            value = self.choose(*forms)
        return value

    def generate_test(self, alias):
        value = self.generate_value(alias)
        constants = [self.generate_constant() for _ in range(self.choose(2, 3, 6))]
        negation = self.choose("", "NOT")
        return self.choose(
            *[f"{value} {self.choose(*COMPARISONS)} {constants[0]}"] * 3,
            f"{constants[0]} {self.choose(*COMPARISONS)} {value}",
            f"{value} {negation} BETWEEN {constants[0]} AND {constants[1]}",
            f"{value} {negation} IN ({', '.join(constants)})",
        )

    def generate_query(self):
        first, second, other = (self.generate_test(alias) for alias in "aab")
        left, right = self.generate_value("a"), self.generate_value("b")
        comparison = f"{left} {self.choose(*COMPARISONS)} {right}"
        quantified = f"{self.choose(*COMPARISONS[:7])} {self.choose('ANY', 'ALL')}"
        # A subset of the rows often avoids an overflow.
        table = self.choose("extremes", "(SELECT * FROM extremes WHERE id NOT BETWEEN 4 AND 9)")
        return self.choose(
            f"SELECT id, {first} FROM {table} a",
            f"SELECT id FROM {table} a WHERE {first}",
            f"SELECT id FROM {table} a WHERE {first} {self.choose('AND', 'AND', 'OR')} {second}",
            f"SELECT a.id, b.id FROM {table} a, {table} b WHERE {comparison} AND {other}",
            f"SELECT a.id, b.id FROM {table} a LEFT JOIN {table} b ON {comparison} WHERE {first}",
            f"SELECT id, {left} {quantified} (SELECT {right} FROM {table} b WHERE {other}) "
            f"FROM {table} a",
            f"SELECT id FROM {table} a ORDER BY {left} {self.choose('', 'DESC')}, id LIMIT 3",
            f"SELECT count(*), min(id) FROM {table} a GROUP BY {left}",
        )


def generate_extreme_query(seed):
    return ExtremeGenerator(seed).generate_query()
