"""Generates queries of random structure whose results do not depend on the order of evaluation.

Every table and subquery has the integer columns k, a and b and the text column s, so any relation
can replace any other. Column k is nearly unique, which bounds the joins of large relations.
"""

import random

COLUMNS = ["k", "a", "b", "s"]
SMALL_ROW_COUNTS = {"empty": 0, "single": 1, "few": 9, "many": 40}
# The expressions give a, b and s of row n. A run of 2,500 rows is longer than a DuckDB vector.
LARGE_DISTRIBUTIONS = {
    "runs": "nullif(n / 2500 % 7, 1), n / 4500 % 3, nullif(n / 3000 % 4, 2)",
    "skewed": "CASE WHEN n % 97 = 0 THEN n % 11 ELSE 3 END, nullif(n % 5, 4), n % 3",
    "sparse": "CASE WHEN n / 5000 % 3 = 1 THEN n * 37 % 3001 END, 6 - n / 700, n * 7 % 1999",
}
PARTITION_COUNT = 4
JOIN_KINDS = ["JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]
COMPARISONS = ["=", "=", "<", "<=", ">", ">=", "<>"]
VALUE_TESTS = ["IS NULL", "IS NOT NULL", "IN (1, 3, 4)", "BETWEEN 2 AND 3", "= ANY ('{0,NULL,3}')"]
VALUE_TESTS += ["NOT IN (0, 2, 4, 6, 8, 10, 12)", "IN (1, 2, 4, 7, 9, 11, NULL)"]
SET_OPERATORS = ["UNION", "UNION ALL", "INTERSECT", "INTERSECT ALL", "EXCEPT", "EXCEPT ALL"]
SORT_ORDERS = ["", " DESC", " NULLS FIRST", " DESC NULLS LAST"]
FRAME_STARTS = ["UNBOUNDED PRECEDING", "3 PRECEDING", "CURRENT ROW", "4 FOLLOWING"]
FRAME_ENDS = ["{} PRECEDING", "CURRENT ROW", "{} FOLLOWING", "UNBOUNDED FOLLOWING"]
FRAME_EXCLUSIONS = ["", "", "", "EXCLUDE CURRENT ROW", "EXCLUDE GROUP", "EXCLUDE TIES"]
MAX_BIGINT = 2**63 - 1
EXTREME_INTEGERS = ["(-2147483647 - 1)", 2**31 - 1, f"(-{MAX_BIGINT} - 1)", MAX_BIGINT]
# No relation has this many rows, so such a LIMIT needs no ORDER BY.
UNREACHED_LIMIT = 10**12
ROW_HASH = """(coalesce(k, -5)::bigint * 7919 + coalesce(a, -7)::bigint * 104729
    + coalesce(b, -9)::bigint * 1299709 + coalesce(ascii(md5(s)), 1)) % 1000003"""


def generate_schema(large_row_count, is_partitioned):
    """Yields the statements that create the tables. Only Fenceline accepts `is_partitioned`."""
    small_distribution = "nullif(n * 5 % 7, 5), nullif(n % 4, 2), nullif(n % 5, 3)"
    tables = [(name, count, small_distribution) for name, count in SMALL_ROW_COUNTS.items()]
    tables += [(name, large_row_count, values) for name, values in LARGE_DISTRIBUTIONS.items()]
    for name, row_count, values in [*tables, ("target", 0, small_distribution)]:
        create = f"CREATE TABLE {name} (k integer PRIMARY KEY, a integer, b integer, s text)"
        if is_partitioned and name in ("runs", "sparse"):
            yield f"{create} PARTITION BY RANGE (k)"
            size = row_count // PARTITION_COUNT + 1
            for low in range(0, row_count, size):
                bounds = f"FROM ({low}) TO ({low + size})"
                yield f"ALTER TABLE {name} ADD PARTITION p{low} FOR VALUES {bounds}"
        else:
            yield create
        yield f"""INSERT INTO {name} SELECT k, a, b, repeat('text', s % 2 * 4) || s
            FROM (SELECT n, {values} FROM generate_series(0, {row_count} - 1) n) t (k, a, b, s)"""


class QueryGenerator:
    """`aliases` names the relations whose columns an expression may reference, and `outer` those
    of the enclosing queries. `depth` bounds the nesting. Only `is_large` allows large tables."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.alias_count = 0
        self.small_tables = [*SMALL_ROW_COUNTS, *["few", "many"] * 3]
        self.previous_integers = {}
        self.array_aliases = set()

    def choose(self, *alternatives):
        return self.random.choice(alternatives)

    def create_alias(self):
        self.alias_count += 1
        return f"t{self.alias_count}"

    def generate_column(self, aliases):
        alias = self.choose(*aliases)
        elements = ["items[1]", "items[2]"] if alias in self.array_aliases else []
        return f"{alias}.{self.choose('k', 'a', 'a', 'b', 'b', *elements * 2)}"

    def generate_integer(self, aliases, depth=0):
        """May repeat an earlier expression over `aliases`, for the optimizer to share."""
        previous = self.previous_integers.setdefault((*aliases, depth), [])
        if previous and self.random.random() < 0.15:
            return self.choose(*previous)
        has_subquery = depth > 0 and self.random.random() < 0.15
        previous.append(
            self.generate_scalar_subquery(aliases, depth)
            if has_subquery
            else self.generate_arithmetic(aliases)
        )
        return previous[-1]

    def generate_scalar_subquery(self, aliases, depth):
        alias, source = self.generate_source(aliases[-2:] * self.choose(0, 1), depth - 1, False)
        source += self.generate_correlation(alias, aliases, 0.8)
        value, order = self.generate_integer([*aliases, alias]), self.generate_total_order(alias)
        aggregate = f"({self.generate_aggregate([alias])} % 9973)::integer"
        array = f"ARRAY(SELECT {value} FROM {source} ORDER BY {order} {self.choose('', 'LIMIT 3')})"
        outer_value = self.generate_column(aliases)
        return self.choose(
            f"(SELECT {aggregate} FROM {source})",
            f"(SELECT coalesce({aggregate}, {outer_value}) FROM {source})",
            f"(SELECT {aggregate} FROM {source} HAVING count(*) {self.choose(*COMPARISONS)} 1)",
            f"(SELECT {value} FROM {source} ORDER BY {order} LIMIT 1 OFFSET {self.choose(0, 1)})",
            f"(SELECT {outer_value} WHERE {self.generate_predicate(aliases, 0)})",
            f"(SELECT DISTINCT {outer_value} FROM {source})",
            f"(EXISTS (SELECT {self.choose(value, aggregate)} FROM {source}))::integer",
            f"({outer_value} IN (SELECT {self.choose(value, aggregate)} FROM {source}))::integer",
            f"({array})[{self.choose(1, 2, outer_value)}]",
            f"cardinality({array})",
            f"cardinality(ARRAY(SELECT DISTINCT {value} FROM {source}))",
        )

    def generate_correlation(self, alias, outer, probability=0.5):
        """Returns a WHERE clause that compares `alias` with `outer`, or nothing."""
        if not outer or self.random.random() >= probability:
            return ""
        equality = f"{self.generate_column([alias])} = {self.generate_column(outer)}"
        return f" WHERE {self.choose(equality, self.generate_comparison([alias], outer))}"

    def generate_arithmetic(self, aliases):
        left, right = self.generate_column(aliases), self.generate_column(aliases)
        return self.choose(
            *[left] * 10,
            f"{left} + {right}",
            f"{left} % 3",
            f"{left}::bigint",
            f"coalesce({left}, {self.choose(right, 2)})",
            f"CASE WHEN {left} > 2 THEN {right} END",
            self.choose("1 + 0", "NULL::integer"),
            self.choose(f"{left} * -1", f"3 - {left}", f"{left} * 2", f"{left} / 2", f"{left} * 0"),
            self.choose(f"nullif({left}, {right})", f"greatest({left}, {right})", f"abs({left})"),
            self.choose(f"({left} IS NULL)::integer", f"({left} < {right})::integer"),
        )

    def generate_comparison(self, left_aliases, right_aliases):
        operator = self.choose(*COMPARISONS, "IS DISTINCT FROM", "IS NOT DISTINCT FROM")
        if self.random.random() < 0.1:
            return f"{self.choose(*left_aliases)}.s {operator} {self.choose(*right_aliases)}.s"
        left, right = self.generate_integer(left_aliases), self.generate_integer(right_aliases)
        if self.random.random() < 0.05:
            return f"({left} = {right} OR ({left} IS NULL AND {right} IS NULL))"
        return f"{left} {operator} {right}"

    def generate_predicate(self, aliases, depth):
        value = self.generate_integer(aliases, depth)
        constant = self.choose(0, 1, 2, 3, 3, 5, 2600, self.choose(*EXTREME_INTEGERS))
        match self.random.randrange(9 if depth > 0 else 4):
            case 0 | 1:
                return self.generate_comparison(aliases[-1:], aliases)
            case 2:
                return f"{value} {self.choose(*COMPARISONS)} {constant}"
            case 3:
                low, high = (self.generate_integer(aliases) for _ in range(2))
                tests = [f"BETWEEN {low} AND {high}", f"IN ({low}, {high}, 3)"]
                return f"{value} {self.choose(*VALUE_TESTS, *tests, *[f'NOT {t}' for t in tests])}"
            case 4 | 5:
                left, right = (self.generate_predicate(aliases, depth - 1) for _ in range(2))
                return self.choose(
                    *[f"({left}) {self.choose('AND', 'AND', 'OR', 'AND NOT')} ({right})"] * 4,
                    f"({left}) IS {self.choose('NOT TRUE', 'NULL', 'FALSE')}",
                    f"(({left}) AND ({right})) OR (({left}) AND {value} > 1)",
                )
        alias, source = self.generate_source(aliases[-2:] * self.choose(0, 1), depth - 1, False)
        if self.random.random() < 0.7:
            source += f" WHERE {self.generate_comparison([alias], aliases)}"
            source += self.choose("", f" AND {self.generate_comparison([alias], aliases)}")
        values = f"(SELECT {self.generate_integer([alias])} FROM {source})"
        order = self.generate_total_order(alias)
        row = f"({value}, {self.generate_column(aliases)})"
        return self.choose(
            f"{self.choose('', 'NOT ')}EXISTS {values}",
            f"{row} {self.choose('IN', 'NOT IN')} (SELECT {alias}.a, {alias}.b FROM {source})",
            f"{value} {self.choose('IN', 'NOT IN')} {values}",
            f"{value} {self.choose(*COMPARISONS)} {self.choose('ANY', 'ALL')} {values}",
            f"{value} < (SELECT {alias}.a FROM {source} ORDER BY {order} LIMIT 1)",
            f"{value} >= (SELECT {self.generate_aggregate([alias])} FROM {source})",
        )

    def generate_aggregate(self, aliases, is_window=False):
        value = self.generate_column(aliases)
        distinct = "" if is_window else self.choose("", "", "DISTINCT ")
        function = self.choose("count", "sum", "avg", "min", "max", "bit_xor")
        call = self.choose("count(*)", *[f"{function}({distinct}{value})"] * 5)
        if self.random.random() < 0.2:
            call += f" FILTER (WHERE {self.generate_predicate(aliases, 0)})"
        return call

    def generate_total_order(self, alias):
        columns = self.random.sample(COLUMNS, len(COLUMNS))
        return ", ".join(f"{alias}.{column}{self.choose(*SORT_ORDERS)}" for column in columns)

    def generate_source(self, outer, depth, is_large):
        """Returns an alias and the FROM item that defines it."""
        alias = self.create_alias()
        if depth <= 0 or self.random.random() < 0.2:
            tables = LARGE_DISTRIBUTIONS if is_large else self.small_tables
            return alias, f"{self.choose(*tables)} {alias}"
        return alias, f"({self.generate_query(outer, depth, is_large)}) {alias} (k, a, b, s)"

    def generate_select_list(self, aliases, depth=0):
        a, b = self.generate_integer(aliases, depth), self.generate_integer(aliases, depth)
        return f"{self.choose(*aliases)}.k, {a}, {b}, {self.choose(*aliases)}.s"

    def generate_filter(self, alias, source, outer, depth, _is_large):
        predicate = self.generate_predicate([*outer, alias], depth)
        if self.random.random() < 0.3:
            return f"SELECT {alias}.k, {alias}.a, ({predicate})::integer, {alias}.s FROM {source}"
        select_list = self.generate_select_list([*outer, alias], depth)
        return f"SELECT {select_list} FROM {source} WHERE {predicate}"

    def generate_array_consumer(self, alias, source, outer, depth, is_large):
        """DuckDB plans a subquery that reads an outer array differently from any other."""
        reader = self.create_alias()
        items = ", ".join(self.generate_column([*outer, alias]) for _ in range(2))
        self.array_aliases.add(reader)
        generate = self.choose(self.generate_filter, self.generate_join, self.generate_expansion)
        source = f"(SELECT {alias}.*, ARRAY[{items}] AS items FROM {source}) {reader}"
        return generate(reader, source, outer, depth, is_large)

    def generate_join(self, alias, source, outer, depth, is_large):
        kind = self.choose(*JOIN_KINDS)
        is_lateral = kind in ("JOIN", "LEFT JOIN") and self.random.random() < 0.25
        are_both_large = is_large and not is_lateral and self.random.random() < 0.4
        other, other_source = self.generate_source(
            outer + [alias] * is_lateral, depth - 1, are_both_large
        )
        condition_count = self.choose(1, 1, 2, 2, 3, 4)
        conditions = [self.generate_comparison([alias], [other]) for _ in range(condition_count)]
        if are_both_large or kind == "FULL JOIN":
            conditions[0] = f"{self.generate_column([alias])} = {other}.k"
        if self.random.random() < 0.3:
            conditions.append(f"({self.generate_predicate([*outer, other, alias], 1)})")
        if not is_lateral and self.random.random() < 0.5:
            source, other_source = other_source, source
        return f"""SELECT {self.generate_select_list([alias, other], depth - 1)} FROM {source}
            {kind} {"LATERAL " * (is_lateral and other_source.startswith("("))}{other_source}
            ON {" AND ".join(conditions)}"""

    def generate_grouping(self, alias, source, outer, _depth, _is_large):
        source += self.generate_correlation(alias, outer)
        first, second = (f"({self.generate_aggregate([alias])} % 9973)::integer" for _ in range(2))
        having = self.choose("", "", f"HAVING {first} > {self.generate_constant_or_column(outer)}")
        if self.random.random() < 0.2:
            keys = self.choose("", "", "", "GROUP BY ()", "GROUP BY GROUPING SETS ((), ())")
            totals = f"count(*), {first}, {second}, min({alias}.s)"
            if keys or having:
                constant = self.generate_constant_or_column(outer)
                totals = self.choose(totals, f"1, {constant}, 2, 'total'::text")
            return f"SELECT {totals} FROM {source} {keys} {having}"
        key, text = self.generate_column([alias]), f"{alias}.s"
        keys, text = self.choose(
            (key, f"max({text})"),
            (key, f"md5(string_agg({self.choose('', 'DISTINCT')} {text}, ',' ORDER BY {text}))"),
            (key, f"mode() WITHIN GROUP (ORDER BY {text})"),
            (f"ROLLUP ({key})", f"md5(array_agg({text} ORDER BY {text} DESC)::text)"),
            (f"{key}, {text}", text),
            (f"{self.choose('ROLLUP', 'CUBE')} ({key}, {text})", text),
            (f"GROUPING SETS (({key}), ({text}), ({key}), ())", text),
            (f"GROUPING SETS (({key}), ({text}))", text),
            (f"{text}, ROLLUP ({key})", text),
        )
        second = self.choose(second, second, f"grouping({key})")
        second = self.choose(*[second] * 5, f"rank() OVER (ORDER BY {first}, {key})::integer")
        having = self.choose(*[having] * 4, f"HAVING {key} {self.choose(*VALUE_TESTS)}")
        return f"SELECT {key}, {first}, {second}, {text} FROM {source} GROUP BY {keys} {having}"

    def generate_constant_or_column(self, aliases):
        return self.generate_column(aliases) if aliases else self.choose(0, 2)

    def generate_window(self, alias, source, outer, _depth, is_large):
        source += self.generate_correlation(alias, outer)
        value = self.generate_column([alias])
        unit = self.choose("ROWS", "RANGE", "GROUPS")
        order = self.generate_column([alias]) + self.choose(*SORT_ORDERS)
        calls = ["rank()", "dense_rank()", *[self.generate_aggregate([alias], is_window=True)] * 4]
        calls += ["percent_rank()", "cume_dist()"]
        lists = []
        if unit == "ROWS":
            order = self.generate_total_order(alias)
            calls += ["row_number()", "ntile(7)", f"lag({value}, 2)", f"lead({value}, 2100, 4)"]
            calls += [f"first_value({value})", f"last_value({value})", f"nth_value({value}, 2)"]
            offset = self.generate_column([*outer, alias])
            calls += [f"lag({value}, {offset} % 5 - 2, {alias}.k)", f"lead({value}, -1)"]
            calls += [f"nth_value({value}, abs({offset}) + 1)"]
            lists = [f"string_agg({alias}.s, ',')", f"array_agg({value})"]
        start = self.random.randrange(len(FRAME_STARTS))
        end = self.choose(*FRAME_ENDS[max(start - 1, 0) :])
        end = end.format(self.choose(0, 1, 2, 6, self.choose(2**31, 2**62)))
        frame = f"{unit} BETWEEN {FRAME_STARTS[start]} AND {end} {self.choose(*FRAME_EXCLUSIONS)}"
        # PostgreSQL can take quadratic time for a frame whose start moves.
        if is_large and (unit != "ROWS" or "UNBOUNDED" in frame):
            frame = ""
        key = self.choose(f"{alias}.s", *[self.generate_integer([*outer, alias])] * 3)
        partition = self.choose("", f"PARTITION BY {key}")
        window = f"OVER ({partition} ORDER BY {order} {frame})"
        call = f"{self.choose(*calls)} {window}"
        if call.startswith(("percent_rank", "cume_dist")):
            call = f"floor({call} * 97)::integer"
        number, text = f"({call} % 9973)::integer", f"{alias}.s"
        if lists and frame and self.random.random() < 0.5:
            text = f"md5(({self.choose(*lists)} {window})::text)"
        keys = f"{value}, {self.generate_column([alias])}"
        total = f"{self.generate_aggregate([alias], is_window=True)} OVER (PARTITION BY {keys})"
        other = self.choose(f"{alias}.a", f"({total} % 9973)::integer")
        return f"SELECT {alias}.k, {other}, {number}, {text} FROM {source}"

    def generate_set_operation(self, alias, source, outer, depth, is_large):
        other, other_source = self.generate_source(outer, depth - 1, is_large)
        key = self.choose("k", "a")
        return f" {self.choose(*SET_OPERATORS)} ".join(
            f"""SELECT {name}.{key},
                {self.choose(f"{name}.a", self.generate_integer([*outer, name]))},
                {name}.b, {name}.s FROM {item}{self.generate_correlation(name, outer, 0.3)}"""
            for name, item in [(alias, source), (other, other_source)]
        )

    def generate_common_table(self, alias, source, outer, depth, is_large):
        name = self.create_alias()
        definition = f"SELECT {alias}.* FROM {source}"
        recursive = self.choose("", "", "RECURSIVE")
        if recursive:
            condition = self.generate_comparison(["r"], ["single"])
            join = f"{self.choose('', 'LEFT')} JOIN single ON {condition}"
            step = f"""SELECT r.k, r.a + 1, r.b, r.s FROM {self.choose(name, name, "few")} r
                {self.choose("", join)} WHERE r.a BETWEEN 0 AND 3"""
            definition += f" {self.choose('UNION', 'UNION ALL')} {step}"
        enclosing_tables = self.small_tables
        if not is_large:
            self.small_tables = enclosing_tables + [name] * 8
        reader = self.create_alias()
        generate = self.choose(self.generate_filter, self.generate_join)
        body = generate(reader, f"{name} {reader}", outer, depth - 1, is_large)
        self.small_tables = enclosing_tables
        materialized = self.choose("", "MATERIALIZED", "NOT MATERIALIZED")
        return f"WITH {recursive} {name} AS {materialized} ({definition}) {body}"

    def generate_recursion(self, alias, source, outer, depth, _is_large):
        """Each step increments the column `level`, and appends to the array `path`."""
        name, previous = self.create_alias(), self.create_alias()
        aliases, items = [*outer, previous], f"{name} {previous}"
        conditions = [f"{previous}.level < 2"]
        if self.random.random() < 0.6:
            other, other_source = self.generate_source(outer, depth - 2, False)
            condition = f"{self.generate_column([previous])} = {self.generate_column([other])}"
            items = self.choose(
                f"{items} {self.choose('', 'LEFT')} JOIN {other_source} ON {condition}",
                f"{other_source} {self.choose('', 'RIGHT')} JOIN {items} ON {condition}",
            )
            aliases.append(other)
        value = self.generate_integer(aliases)
        conditions += self.random.sample(
            [
                f"({self.generate_predicate(aliases, depth - 1)})",
                f"{value} <> ALL ({previous}.path)",
                f"NOT EXISTS (SELECT FROM unnest({previous}.path) u (v) WHERE u.v = {value})",
            ],
            self.choose(0, 1, 1),
        )
        first, second = (self.generate_integer(aliases, depth - 1) for _ in range(2))
        return f"""WITH RECURSIVE {name} (k, a, b, s, level, path) AS (
            SELECT {alias}.k::bigint, {alias}.a::bigint, {alias}.b::bigint, {alias}.s, 0,
                ARRAY[{self.generate_column([*outer, alias])}::bigint]
            FROM {source}{self.generate_correlation(alias, outer)}
            {self.choose("UNION", "UNION ALL")}
            SELECT {self.choose("", "", "DISTINCT")} {previous}.k, {first}, {second}, {previous}.s,
                {previous}.level + 1, {previous}.path || ARRAY[({value})::bigint]
            FROM {items} WHERE {" AND ".join(conditions)})
            SELECT k, a, {self.choose("b", "level", "path[level]")}, s FROM {name}"""

    def generate_expansion(self, alias, source, outer, depth, _is_large):
        first, second = (self.generate_integer([*outer, alias], depth - 1) for _ in range(2))
        rows = self.choose(
            f"generate_series(1, ({first}) % 4)",
            f"unnest(ARRAY[{first}, {second}])",
            f"(VALUES ({first}), ({second}))",
        )
        other = self.create_alias()
        if not rows.startswith("(") and self.random.random() < 0.3:
            second_rows = self.choose(f"{alias}.b", f"generate_series(2, {alias}.b % 5)")
            distinct = self.choose("", "", "DISTINCT")
            return f"SELECT {distinct} {alias}.k, {rows}, {second_rows}, {alias}.s FROM {source}"
        if not rows.startswith("(") and self.random.random() < 0.3:
            return f"""SELECT {alias}.k, {other}.a, {other}.b, {alias}.s
                FROM {source}, {rows} WITH ORDINALITY {other} (a, b)"""
        return f"""SELECT {alias}.k, {other}.a, {alias}.b, {alias}.s FROM {source}
            {self.choose("", "LEFT")} JOIN LATERAL {rows} {other} (a)
            ON {self.choose("true", f"{other}.a <> {alias}.b")}"""

    def generate_limit(self, alias, source, outer, _depth, _is_large):
        source += self.generate_correlation(alias, outer)
        order = self.generate_total_order(alias)
        if self.random.random() < 0.2:
            return f"""SELECT {alias}.* FROM {source} ORDER BY {order.split(",")[0]}
                FETCH FIRST {self.choose(0, 1, 4)} ROWS WITH TIES"""
        distinct = self.choose("", "", "DISTINCT", f"DISTINCT ON ({order.split()[0].rstrip(',')})")
        return f"""SELECT {distinct} {alias}.* FROM {source} ORDER BY {order}
            LIMIT {self.choose(1, 5, 30, 3000, "ALL", self.choose(0, MAX_BIGINT))}
            OFFSET {self.choose(0, 0, 0, 2, 2100)}"""

    def generate_unordered_limit(self, alias, source, outer, _depth, _is_large):
        """The result depends only on the number of rows that pass the limit."""
        source += self.generate_correlation(alias, outer)
        rows = f"SELECT {self.choose('', 'DISTINCT')} {alias}.* FROM {source}"
        if self.random.random() < 0.2:
            return f"{rows} LIMIT {UNREACHED_LIMIT}"
        batch = self.create_alias()
        limit = f"LIMIT {self.choose(1, 5, 30, 3000, 9000, 'ALL')} OFFSET {self.choose(0, 0, 2)}"
        is_any_row = f"coalesce({self.generate_column([batch])}, 0) < {UNREACHED_LIMIT}"
        consumer = self.choose(
            "",
            f"WHERE {is_any_row}",
            f"JOIN few ON few.k = ({is_any_row})::integer",
            f"LEFT JOIN single ON single.k = {batch}.a",
            "CROSS JOIN single",
        )
        number = self.choose(1, "row_number() OVER ()", "(SELECT count(*) FROM few)")
        constant = self.generate_constant_or_column(outer)
        return f"SELECT {number}, {constant}, 2, 'x'::text FROM ({rows} {limit}) {batch} {consumer}"

    def generate_query(self, outer, depth, is_large):
        generate = self.choose(
            *[self.generate_filter, self.generate_join] * 3,
            *[self.generate_grouping, self.generate_window] * 2,
            *[self.generate_set_operation, self.generate_common_table, self.generate_limit],
            *[self.generate_expansion, self.generate_recursion, self.generate_unordered_limit],
            self.generate_array_consumer,
        )
        alias, source = self.generate_source(outer, depth - 1, is_large)
        return generate(alias, source, outer, depth, is_large)


def generate_structured_query(seed, is_large):
    """Returns a query that summarizes a random relation in one row."""
    generator = QueryGenerator(seed)
    relation = generator.generate_query([], generator.choose(2, 3, 3 if is_large else 4), is_large)
    summary = generator.choose(*[f"sum(({ROW_HASH}) * ({ROW_HASH}))"] * 4, "sum(b)", "0")
    return " ".join(f"SELECT count(*), {summary} FROM ({relation}) t (k, a, b, s)".split())


def generate_structured_write(seed, is_large):
    """Returns statements that fill the empty table `target`, change it by a random relation, and
    summarize it. The source of the change has unique values of k."""
    generator = QueryGenerator(seed)
    generator.small_tables += ["target"] * 2 * (not is_large)
    relation = generator.generate_query([], generator.choose(1, 2, 3), is_large)
    source = f"""(SELECT DISTINCT ON (k) * FROM ({relation}) t (k, a, b, s)
        WHERE k IS NOT NULL ORDER BY 1, 2, 3, 4) source"""
    numbered = f"""SELECT -row_number() OVER (ORDER BY k, a, b, s), a, b, s
        FROM ({relation}) t (k, a, b, s)"""
    both = ["source", "target"]
    value, condition = generator.generate_integer(both, 2), generator.generate_predicate(both, 1)
    own_value = generator.generate_integer(["target"], 2)
    own_condition = generator.generate_predicate(["target"], 2)
    returning = generator.choose("", "RETURNING target.*", "RETURNING old.a, new.a")
    unmatched_update = f"WHEN NOT MATCHED BY SOURCE THEN UPDATE SET b = {own_value}"
    change = generator.choose(
        f"INSERT INTO target {numbered} {returning}",
        f"INSERT INTO target SELECT * FROM {source} ON CONFLICT DO NOTHING {returning}",
        f"""INSERT INTO target SELECT * FROM {source} ON CONFLICT (k)
            DO UPDATE SET a = excluded.b, b = {own_value} WHERE {own_condition} {returning}""",
        f"UPDATE target SET a = {own_value} WHERE {own_condition} {returning}",
        f"DELETE FROM target WHERE {own_condition} {returning}",
        f"""UPDATE target SET a = {value}, s = source.s FROM {source}
            WHERE source.k = target.k AND ({condition}) {returning}""",
        f"""DELETE FROM target USING {source}
            WHERE source.a = target.k AND ({condition}) {returning}""",
        f"""MERGE INTO target USING {source} ON source.k = target.k
            WHEN MATCHED AND ({condition}) THEN DELETE WHEN MATCHED THEN UPDATE SET a = {value}
            WHEN NOT MATCHED THEN INSERT VALUES (source.k, source.a, source.b, source.s)
            {generator.choose("", unmatched_update)}""",
    )
    return [
        f"INSERT INTO target SELECT * FROM {'runs' if is_large else 'many'} WHERE k % 3 <> 1",
        " ".join(change.split()),
        " ".join(f"SELECT count(*), sum(({ROW_HASH}) * ({ROW_HASH})) FROM target".split()),
    ]
