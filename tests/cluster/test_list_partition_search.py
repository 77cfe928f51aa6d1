"""Finding the list partition of many values takes no time in proportion to their product."""

import pytest
from support.statements import copy_in

PARTITION_COUNT = 20_000


@pytest.mark.emulator
@pytest.mark.uninstrumented(reason="the statements have a timeout")
def test_cost_does_not_depend_on_the_interleaving_of_list_values(start_cluster):
    clauses = ", ".join(
        f"ADD PARTITION p{index} FOR VALUES IN ({index}, {PARTITION_COUNT + index})"
        for index in range(PARTITION_COUNT)
    )
    with start_cluster("--lease-period=20s", replicas=0).connect() as client:
        client.execute(f"CREATE TABLE t (id int) PARTITION BY LIST (id); ALTER TABLE t {clauses}")
        # Each statement takes under a second, and minutes with a linear search for each value.
        client.execute("SET statement_timeout = '30s'")
        rows = f"{PARTITION_COUNT}\n{PARTITION_COUNT + 1}\n" * 100_000
        assert copy_in(client, "COPY t FROM STDIN", rows) == 200_000
        values = list(range(PARTITION_COUNT + 1, PARTITION_COUNT + 400_000, 2))
        count = client.execute("SELECT count(*) FROM t WHERE id = ANY (%s::int[])", [values])
        assert count.fetchone() == (100_000,)
