"""A deployment in zones whose pool holds two copies of one table, and checked lookups in it."""

from faults.deployment import Deployment
from faults.fault_steps import add_request_counter
from support.planned_table import LOOKUP, compute_note, create_lines, wait_until_resident
from support.waiting import wait_until

MONTH_COUNT = 2
# Enough for several key ranges, and for about 200 row groups.
ACCOUNT_COUNT = 70_000
OPTIONS = ("--disk-cache=32MiB", "--slice-reads=always")
ZONE_COUNT = 3


class ResidentPool:
    """Replica `n`, from 1, is in zone `n` modulo ZONE_COUNT. The first primary is in zone 1."""

    def __init__(self, directory, *options, candidates=1, replicas=3):
        self.cluster = Deployment(directory, *OPTIONS, *options, candidates=candidates, replicas=0)
        self.replicas = [self.add_replica() for _ in range(replicas)]
        self.slow_disk_switch = self.replicas[0].add_slow_disk_switch()
        self.cluster.replicas = list(self.replicas)
        self.lookup_counts = {}
        self.block_pattern = None

    def add_replica(self):
        """Returns a server that is not started."""
        server = self.cluster.add_server("replica")
        server.command.append(f"--zone={int(server.name.split('-')[1]) % ZONE_COUNT}")
        return server

    def load_table(self):
        earlier_keys = self.cluster.list_keys()
        create_lines(self.cluster, MONTH_COUNT, ACCOUNT_COUNT)
        keys = [key for key in self.cluster.list_keys() - earlier_keys if key.endswith(".parquet")]
        self.block_pattern = f"*/@({'|'.join(keys)})"
        self.wait_until_balanced(self.replicas)

    def get_primary_metric(self, name):
        return self.cluster.wait_for_primary().get_metric(name)

    def count_moving_ranges(self):
        return self.get_primary_metric("fenceline_plan_moving_ranges")

    def wait_until_balanced(self, replicas):
        """Waits until each of `replicas` owns a range, and the pool holds two copies."""
        wait_until(lambda: all(item.get_metric("fenceline_fill_held_bytes") for item in replicas))
        wait_until(lambda: self.count_moving_ranges() == 0)
        wait_until_resident(self.cluster)

    def execute_on_primary(self, statement):
        with self.cluster.connect() as primary:
            primary.execute(statement)

    def count_block_reads(self):
        """Returns a function that counts the replicas' reads of the table's blocks from now on."""
        store = self.cluster.store
        rule = add_request_counter(store, key=self.block_pattern, access_key="replica-*")
        return lambda: store.get_fault(rule)["matched"]

    def start_lookups(self, workload, replicas):
        """An error or a wrong answer ends the loop, which fails `workload`."""
        for replica in replicas:
            connection = self.cluster.connect(replica.name)
            self.lookup_counts[replica.name] = 0

            def check_lookup(generator, name=replica.name, connection=connection):
                account = generator.randint(1, ACCOUNT_COUNT)
                month = generator.randrange(MONTH_COUNT)
                rows = connection.execute(LOOKUP, (account, month)).fetchall()
                assert rows == [(compute_note(account, month),)]
                self.lookup_counts[name] += 1

            workload.start_loop(connection, check_lookup, interval=0.002)

    def wait_for_lookups(self, workload, lookup_count=300):
        """Waits for this many further answers from each replica that has lookups."""
        expected = {name: count + lookup_count for name, count in self.lookup_counts.items()}

        def has_expected_counts():
            workload.check_loops()
            return all(self.lookup_counts[name] >= count for name, count in expected.items())

        wait_until(has_expected_counts)
