"""Prints what asyncpg or psycopg2 observes. The PG variables name the server."""

import asyncio
import io
import sys
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from uuid import UUID

import asyncpg
import psycopg2
import psycopg2.extras

CREATE_TABLE = """DROP TABLE IF EXISTS typed;
    CREATE TABLE typed (id bigint PRIMARY KEY, is_paid boolean, quantity smallint,
        amount numeric(18,4), rate real, total double precision, note text, code varchar(10),
        billed_on date, seen_at timestamp, paid_at timestamptz, token uuid, payload bytea)"""
CONDITIONS = [
    ("id = ANY({})", [1, 2]),
    ("billed_on = ANY({})", [date(2026, 1, 2)]),
    ("token = ANY({})", [UUID(int=1)]),
    ("amount = ANY({})", [Decimal("0.25")]),
    ("code = ANY({})", ["abc", None]),
    ("seen_at + {} > paid_at", timedelta(days=2)),
    ("payload = {}", b"\x00\xff\\"),
    ("amount > {}", Decimal("1E+1")),
]
SUMMARY = "SELECT count(*), avg(amount), array_agg(id ORDER BY id) FROM typed WHERE "


def make_row(row_id):
    time = datetime(2026, 1, 2, 3, 4, 5, 6)
    numbers = (row_id, True, -3, Decimal(row_id) / 4, 1.5, float("inf"))
    times = (time.date(), time, time.replace(tzinfo=UTC))
    return (*numbers, "it's \\ é", "abc", *times, UUID(int=row_id), b"\x00\xff\\")


async def use_asyncpg_connection(connection):
    await connection.execute(CREATE_TABLE)
    placeholders = ", ".join(f"${number + 1}" for number in range(len(make_row(0))))
    insert = f"INSERT INTO typed VALUES ({placeholders})"
    await connection.executemany(insert, map(make_row, range(30)))
    print(await connection.copy_records_to_table("typed", records=map(make_row, range(30, 60))))
    for condition, value in CONDITIONS:
        print(await connection.fetch(SUMMARY + condition.format("$1"), value))
    lookup = "SELECT * FROM typed WHERE id = $1"
    output = io.BytesIO()
    await connection.copy_from_query(lookup, 31, output=output)
    print(output.getvalue(), await connection.fetchrow(lookup, 1))
    await connection.execute("ALTER TABLE typed ADD tax integer DEFAULT 4")
    print(await connection.fetchrow(lookup, 1))
    async with connection.transaction():
        cursor = connection.cursor("SELECT id FROM typed ORDER BY id", prefetch=7)
        print([row["id"] async for row in cursor])
    try:
        await connection.execute("SELECT pg_sleep(600)", timeout=0.5)
    except TimeoutError:
        print("canceled")


async def use_asyncpg():
    async with asyncpg.create_pool(min_size=1, max_size=1) as pool:
        async with pool.acquire() as connection:
            await use_asyncpg_connection(connection)
            await connection.execute("SET lock_timeout = '7s'")
        print(await pool.fetchval("SHOW lock_timeout"))


def use_psycopg2():
    psycopg2.extras.register_uuid()
    with psycopg2.connect("") as connection, connection.cursor() as cursor:
        cursor.execute(CREATE_TABLE)
        rows = list(map(make_row, range(60)))
        psycopg2.extras.execute_values(cursor, "INSERT INTO typed VALUES %s", rows)
        cursor.copy_from(io.StringIO("60\tx\n61\t\\N\n"), "typed", columns=("id", "note"))
        for condition, value in [*CONDITIONS, ("id IN {}", (1, 60)), ("id = ANY({})", [])]:
            cursor.execute(SUMMARY + condition.format("%s"), [value])
            print(cursor.fetchall())
        with connection.cursor("named") as named_cursor:
            named_cursor.execute("SELECT * FROM typed ORDER BY id")
            named_cursor.scroll(59)
            for row in named_cursor:
                print([bytes(value) if isinstance(value, memoryview) else value for value in row])


if sys.argv[1] == "asyncpg":
    asyncio.run(use_asyncpg())
else:
    use_psycopg2()
