"""A lookup's own casts give the results of the general engine."""

import pytest


@pytest.mark.parametrize("zone", ["UTC", "America/New_York"])
def test_casts_dates_to_timestamps(cluster, zone):
    query = "SELECT day::timestamp::text, day::timestamptz::text FROM days WHERE id > 0 ORDER BY id"
    with cluster.connect() as connection:
        connection.execute(
            f"""DROP TABLE IF EXISTS days; CREATE TABLE days (id int PRIMARY KEY, day date);
            INSERT INTO days VALUES (1, '2024-03-10'), (2, '1969-12-31'), (3, '9999-12-31'),
                (4, 'infinity'), (5, '-infinity'), (6, NULL);
            SET TIME ZONE '{zone}'"""
        )
        rows = connection.execute(query).fetchall()
        assert connection.execute(f"EXPLAIN {query}").fetchone() == ("Lookup on days",)
        connection.execute("SET fenceline.enable_lookups = off")
        assert connection.execute(query).fetchall() == rows
