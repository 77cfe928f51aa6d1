"""As JdbcMigrationClient.java, with and without a cache. The PG variables name the server."""

import asyncio
from datetime import datetime

import asyncpg

INSERT = "INSERT INTO migrated VALUES (1, $1)"
TIMES = [datetime(2026, 1, 31, 14, 30), datetime(2026, 2, 1, 14, 30)]


async def run_scenario(cache_size, statement_name, expected_error):
    client = await asyncpg.connect(statement_cache_size=cache_size)
    migrator = await asyncpg.connect()
    await migrator.execute(
        "DROP TABLE IF EXISTS migrated; CREATE TABLE migrated (id int, paid date)"
    )
    await client.execute(INSERT, TIMES[0])
    prepared = await client.prepare(INSERT, name=statement_name)
    await prepared.fetch(TIMES[0])
    await migrator.execute("TRUNCATE migrated; ALTER TABLE migrated DROP paid, ADD paid timestamp")
    try:
        await prepared.fetch(TIMES[0])
        print("the outdated statement ran")
    except expected_error:
        pass
    await client.execute(INSERT, TIMES[0])
    await client.executemany(INSERT, [(time,) for time in TIMES])
    await client.copy_records_to_table("migrated", records=[(1, time) for time in TIMES])
    for row in await migrator.fetch("SELECT paid::text FROM migrated"):
        print(row[0])
    await asyncio.gather(client.close(), migrator.close())


asyncio.run(run_scenario(100, "named", asyncpg.InvalidCachedStatementError))
asyncio.run(run_scenario(0, "", asyncpg.SerializationError))
