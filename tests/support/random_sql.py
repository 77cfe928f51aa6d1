"""Generates random, mostly well-typed expressions over the table `lines` of cluster/sql."""

import random
import re

# A production names the kinds of its operands in angle brackets.
PRODUCTIONS = {
    "int": """<int> + <int>; <int> - <int>; <int> * <int>; <int> / <int>; <int> % <int>; -(<int>);
        abs(<int>); (<num>)::bigint; (<float>)::integer; length(<text>); <date> - <date>;
        strpos(<text>, <text>); scale(<num>); (<bool>)::integer""",
    "num": """<num> + <num>; <num> - <num>; <num> * <num>; <num> / <num>; <num> % <num>; -(<num>);
        <num> * <int>; <int> + <num>; <num> / <int>; abs(<num>); round(<num>); round(<num>, 2);
        round(<num>, quantity); round(<num> / <num>, 2); (<num> / <int>)::numeric(30,4);
        trunc(<num>, 3); ceil(<num>); floor(<num>); sign(<num>);
        (<num>)::numeric(20,3); (<int>)::numeric; (<float>)::numeric; coalesce(<num>, <int>);
        extract(epoch FROM <interval>); extract(day FROM <timestamp>); sqrt(abs(<num>));
        extract(year FROM <date>)""",
    "float": """<float> + <float>; <float> * <num>; <int> - <float>; <float> / <float>;
        (<num>)::float8; (<num>)::real; round(<float>); date_part('second', <timestamp>)""",
    "text": """<text> || <text>; <text> || <num>; (<float>)::text; (<interval>)::text;
        upper(<text>); substr(<text>, quantity, 3); left(<text>, quantity); btrim(<text>, <text>);
        lpad(<text>, quantity, <text>); replace(<text>, 'e', <text>); concat(<bool>, <date>);
        to_char(<num>, 'FM9,990.099'); to_char(<timestamp>, 'Dy DDD WW YY HH:MI')""",
    "date": "<date> + quantity; <date> - 400; (<timestamp>)::date",
    "timestamp": """<timestamp> + <interval>; <timestamp> - <interval>; <date> + <interval>;
        date_trunc('month', <date>); date_trunc('week', <timestamp>);
        (<timestamp>) AT TIME ZONE 'Australia/Lord_Howe'""",
    "interval": """<timestamp> - <timestamp>; <interval> + <interval>; <interval> * rate;
        <interval> / 7; -(<interval>); age(<timestamp>, <timestamp>); justify_days(<interval>)""",
    "bool": """<num> < <num>; <num> = <int>; <int> >= <int>; <float> > <num>; <text> <= <text>;
        <date> < <timestamp>; <timestamp> >= <timestamp>; <interval> > <interval>; NOT <bool>;
        <bool> AND <bool>; <bool> OR <bool>; <num> IS NULL; <num> BETWEEN <num> AND <num>;
        <num> IN (<num>, <int>); <int> NOT IN (<int>, <int>); <num> IS DISTINCT FROM <num>;
        <text> LIKE '%e%'; (<int>, <num>) > (<int>, <num>); <int> = ANY (ARRAY[<int>, <int>])""",
}
GENERIC_PRODUCTIONS = """CASE WHEN <bool> THEN <same> ELSE <same> END; coalesce(<same>, <same>);
    nullif(<same>, <same>); greatest(<same>, <same>); least(<same>, <same>, <same>)"""
LEAVES = {
    "int": "id; account_id; quantity; 1; 3; -7; 100; 5000000000",
    "num": "amount; rate; discount; total; 0.5; 1.00; -2.675; 1e-7; 99999.99; 100::numeric",
    "float": "weight; score; 0.5::real; 1e10::float8",
    "text": "note; 'fee'::text; 'é '::varchar",
    "date": "billed_on; DATE '2024-02-29'",
    "timestamp": "created_at; paid_at; TIMESTAMP '2026-03-08 02:30:00'",
    "interval": "INTERVAL '1 month'; INTERVAL '-1 day 2.5 hours'; INTERVAL '1 year 45 days'",
    "bool": "id > 60; discount > 5; true",
}
AGGREGATES = "sum(<num>); avg(<num>); sum(<int>); avg(<int>); count(DISTINCT <num>); min(<text>)"


def choose_alternative(generator, alternatives):
    return generator.choice(alternatives.split(";")).strip()


def expand_production(generator, production, depth, leaf_format):
    def expand_operand(match):
        return f"({generate_expression(generator, match[1], depth - 1, leaf_format)})"

    return re.sub(r"<([a-z]+)>", expand_operand, production)


def generate_expression(generator, kind, depth, leaf_format):
    if depth == 0 or generator.random() < 0.2:
        return leaf_format.format(choose_alternative(generator, LEAVES[kind]))
    alternatives = GENERIC_PRODUCTIONS if generator.random() < 0.2 else PRODUCTIONS[kind]
    production = choose_alternative(generator, alternatives).replace("<same>", f"<{kind}>")
    return expand_production(generator, production, depth, leaf_format)


def generate_query(seed, leaf_format="{}"):
    """`leaf_format` wraps each column and constant, and does not affect the random choices."""
    generator = random.Random(seed)
    kind = generator.choice([*PRODUCTIONS, "num", "num"])
    template = generator.choice(
        [
            f"SELECT id, <{kind}> FROM lines",
            f"SELECT id, <{kind}> FROM lines",
            "SELECT id FROM lines WHERE <bool>",
            f"SELECT count(*), min(id) FROM lines GROUP BY <{kind}>",
            f"SELECT id, rank() OVER (PARTITION BY <bool> ORDER BY <{kind}>) FROM lines",
            f"SELECT id, <{kind}> IN (SELECT <{kind}> FROM lines WHERE id < 9) FROM lines",
            f"SELECT count(*) FROM (SELECT <{kind}> FROM lines EXCEPT SELECT <{kind}> FROM lines)",
            "SELECT a.id, (SELECT sum(<num>) FROM lines WHERE account_id = a.id) FROM accounts a",
            f"SELECT id FROM lines ORDER BY <{kind}> DESC, id",
            f"SELECT account_id, {choose_alternative(generator, AGGREGATES)} FROM lines GROUP BY 1",
        ]
    )
    return expand_production(generator, template, depth=4, leaf_format=leaf_format)
