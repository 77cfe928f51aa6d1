"""Clients that reconnect after a failure and record each operation in a history."""

import contextlib
import enum
import re
import sys
import time

import psycopg
from faults.history import Change, Failure, Outcome, Read
from faults.table_group import Copy, Row
from support.waiting import wait_until

# Longer than the longest outage that a test injects.
RETRY_TIMEOUT = 180
# Between the statements of a reading transaction. Long enough for another change to commit.
TRANSACTION_PAUSE = 0.3


class ReadMode(enum.Enum):
    STATEMENT = enum.auto()
    # Under a name that outlives changes, unless the result's columns can change.
    PREPARED = enum.auto()
    CURSOR = enum.auto()
    REPEATABLE_READ = enum.auto()


def is_outcome_unknown(error):
    # psycopg 3.2.3 reports a fatal 25006 with its message, but without its code.
    if error.sqlstate is None:
        return not re.search(r"consuming input failed: cannot .*not the primary", str(error))
    return error.sqlstate == "08007"


def fetch_value(connection, query):
    return connection.execute(query).fetchone()[0]


def fetch_answer(connection, statement, prepare=False):
    cursor = connection.execute(statement, prepare=prepare, binary=prepare)
    return tuple(column.name for column in cursor.description), tuple(sorted(cursor.fetchall()))


def fetch_replay_lsn(connection):
    return fetch_value(connection, "SELECT fenceline_replay_lsn()")


def run_query(connection, group, query, mode):
    """Returns the answer, a position not before its snapshot, and `Read.later_answers`."""
    statements = {name: text.format(group=group.name) for name, text in group.queries.items()}
    statement = statements[query]
    if mode is ReadMode.CURSOR:
        with connection.transaction():
            connection.execute(f"DECLARE answer CURSOR FOR {statement}")
            lsn_after = fetch_replay_lsn(connection)
            time.sleep(TRANSACTION_PAUSE)
            return fetch_answer(connection, "FETCH ALL FROM answer"), lsn_after, ()
    if mode is ReadMode.REPEATABLE_READ:
        with connection.transaction():
            connection.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
            answer = fetch_answer(connection, statement)
            time.sleep(TRANSACTION_PAUSE)
            # A system view shows the newest definition of a table. If that differs from the
            # snapshot's, "rows" fails with 40001, so it must be the last statement.
            later_answers = tuple(
                (name, fetch_answer(connection, statements[name])) for name in (query, "rows")
            )
        return answer, fetch_replay_lsn(connection), later_answers
    prepare = mode is ReadMode.PREPARED and "* FROM" not in statement
    return fetch_answer(connection, statement, prepare), fetch_replay_lsn(connection), ()


def is_ddl(statement):
    return str(statement).startswith(("CREATE", "ALTER", "DROP", "TRUNCATE"))


def execute_statement(connection, statement):
    if not isinstance(statement, Copy):
        connection.execute(statement)
        return
    command = f"COPY {statement.table} ({', '.join(Row._fields)}) FROM STDIN"
    with connection.cursor().copy(command) as copy:
        for row in statement.rows:
            copy.write_row(row)


class Client:
    """A connection to `server`, or to the primary if that is None. Used by one thread."""

    def __init__(self, cluster, history, server=None):
        self.cluster = cluster
        self.history = history
        self.server = server
        self.connection = None
        self.last_error = None

    def close(self):
        if self.connection is not None:
            self.connection.close()
            self.connection = None

    def connect(self):
        if self.connection is None:
            # None would also disable `prepare=True`.
            self.connection = self.cluster.connect(
                self.server, connect_timeout=2, prepare_threshold=sys.maxsize
            )
        return self.connection

    def try_connect(self):
        with self.record_failure():
            self.connect()
        return self.connection is not None

    @contextlib.contextmanager
    def record_failure(self, is_write=False):
        """Suppresses a database error, and keeps it in `last_error`."""
        self.last_error = None
        try:
            yield
        except psycopg.Error as error:
            self.last_error = error
            failure = Failure(self.server, time.monotonic(), error.sqlstate, str(error), is_write)
            self.history.failures.append(failure)
            if is_write or error.sqlstate != "40001":
                self.close()


class Reader(Client):
    # The connection on which the server last claimed to be the primary.
    primary_connection = None

    def try_read(self, group, query="rows", min_lsn=0, is_latest=False, mode=ReadMode.STATEMENT):
        """Returns the recorded read, or None after a failure."""
        with self.record_failure():
            connection = self.connect()
            consistency = "'latest'" if is_latest else "DEFAULT"
            connection.execute("SET fenceline.min_lsn = 0; RESET fenceline.read_consistency")
            start_time = time.monotonic()
            lsn_before, is_in_recovery = connection.execute(
                "SELECT fenceline_replay_lsn(), pg_is_in_recovery()"
            ).fetchone()
            if not is_in_recovery:
                self.primary_connection = connection
            if min_lsn or is_latest:
                connection.execute(
                    f"SET fenceline.min_lsn = {min_lsn}; "
                    f"SET fenceline.read_consistency = {consistency}"
                )
            answer, lsn_after, later_answers = run_query(connection, group, query, mode)
            read = Read(
                *(
                    group.name,
                    query,
                    self.server or f"{connection.info.host}:{connection.info.port}",
                ),
                *(start_time, time.monotonic(), answer, lsn_before, lsn_after, min_lsn),
                is_latest=is_latest or connection is self.primary_connection,
                later_answers=later_answers,
            )
            self.history.reads.append(read)
            return read
        return None

    def read_state(self, group, **options):
        """Returns the answer to each query. Retries after a failure."""
        return {
            query: wait_until(lambda query=query: self.try_read(group, query, **options)).answer
            for query in group.queries
        }


class Writer(Client):
    """The only writer of `group`."""

    def __init__(self, cluster, history, group):
        super().__init__(cluster, history)
        self.group = group
        self.last_lsn = 0

    def try_change(self, plan):
        """Runs `plan` once. Returns the recorded change, whose outcome is resolved."""
        wait_until(self.try_connect, RETRY_TIMEOUT)
        start_time = time.monotonic()
        outcome, lsn = self.run_transaction(plan.statements)
        answers = plan.state.compute_answers()
        min_lsn = max_lsn = lsn
        # Without a position of its own, the change is ordered by a later commit. A position before
        # this writer's previous change is recorded as it is, for the checker to reject.
        has_effect = plan.state != self.group.state or any(map(is_ddl, plan.statements))
        has_no_position = lsn == 0 or (not has_effect and lsn >= self.last_lsn)
        if outcome is not Outcome.FAILED and has_no_position:
            min_lsn, max_lsn = self.last_lsn + 1, wait_until(self.try_commit_barrier, RETRY_TIMEOUT)
        self.last_lsn = max(self.last_lsn, max_lsn)
        if outcome is None:
            with contextlib.closing(Reader(self.cluster, self.history)) as reader:
                is_applied = reader.read_state(self.group, min_lsn=max_lsn) == answers
            outcome = Outcome.UNKNOWN_APPLIED if is_applied else Outcome.UNKNOWN_DISCARDED
        description = "; ".join(str(statement)[:80] for statement in plan.statements)
        change = Change(
            *(self.group.name, description, start_time, time.monotonic()),
            *(outcome, answers, min_lsn, max_lsn),
        )
        self.history.changes.append(change)
        if change.is_applied():
            self.group.state = plan.state
        return change

    def apply_change(self, plan):
        """Repeats `plan` until it is applied."""
        return wait_until(lambda: (change := self.try_change(plan)).is_applied() and change)

    def run_transaction(self, statements):
        """Returns the outcome, or None if it is unknown, and the position, or 0."""
        *preceding, last = ["BEGIN", *statements, "COMMIT"] if len(statements) > 1 else statements
        outcome, lsn = Outcome.FAILED, 0
        with self.record_failure(is_write=True):
            for statement in preceding:
                execute_statement(self.connection, statement)
            outcome = None
            execute_statement(self.connection, last)
            outcome = Outcome.ACKNOWLEDGED
            lsn = fetch_value(self.connection, "SELECT fenceline_commit_lsn()") or 0
        if outcome is None and not is_outcome_unknown(self.last_error):
            outcome = Outcome.FAILED
        return outcome, lsn

    def try_commit_barrier(self):
        """Returns the position of a new commit, after which no earlier one can take effect."""
        with self.record_failure(is_write=True):
            self.connect().execute(f"CREATE TABLE IF NOT EXISTS {self.group.name}_barrier (x int)")
            self.connection.execute(f"INSERT INTO {self.group.name}_barrier VALUES (0)")
            return fetch_value(self.connection, "SELECT fenceline_commit_lsn()")
        return None


class Incrementer(Client):
    """One of several writers of the same row."""

    def try_create_counter(self):
        with self.record_failure(is_write=True):
            self.connect().execute(
                "DROP TABLE IF EXISTS counter, receipts;"
                "CREATE TABLE receipts (receipt text);"
                "CREATE TABLE counter (id integer PRIMARY KEY, value bigint);"
                "INSERT INTO counter VALUES (1, 0)"
            )
        return self.last_error is None

    def try_increment(self, generator):
        if not self.try_connect():
            return
        counter = self.history.counter
        receipt = generator.choice([None, generator.randbytes(12).hex()])
        # Without RETURNING, the server builds on earlier increments that may still fail.
        ending = f"; INSERT INTO receipts VALUES ('{receipt}')" if receipt else " RETURNING value"
        statement = f"UPDATE counter SET value = value + 1 WHERE id = 1{ending}"
        outcome = Outcome.FAILED
        with self.record_failure(is_write=True):
            cursor = self.connection.execute(statement)
            counter.acknowledged_values.append(None if receipt else cursor.fetchone()[0])
            outcome = Outcome.ACKNOWLEDGED
        if self.last_error is not None and is_outcome_unknown(self.last_error):
            counter.unknown_statements.append(statement)
            outcome = None
        if receipt:
            counter.receipt_outcomes[receipt] = outcome

    def try_increment_under_lock(self, _generator):
        """It computes the value itself, so only FOR UPDATE prevents a lost update."""
        if not self.try_connect():
            return
        counter, statement = self.history.counter, None
        with self.record_failure(is_write=True):
            self.connection.execute("BEGIN")
            value = fetch_value(self.connection, "SELECT value FROM counter FOR UPDATE") + 1
            statement = f"UPDATE counter SET value = {value}; COMMIT"
            self.connection.execute(statement)
            counter.acknowledged_values.append(value)
        if statement and self.last_error is not None and is_outcome_unknown(self.last_error):
            counter.unknown_statements.append(statement)

    def try_read_final_state(self):
        """It commits first, so that no earlier increment can take effect later."""
        counter = self.history.counter
        with self.record_failure(is_write=True):
            statement = "UPDATE counter SET value = value RETURNING value"
            counter.final_value = fetch_value(self.connect(), statement)
            rows = self.connection.execute("SELECT receipt FROM receipts")
            counter.final_receipts = [receipt for (receipt,) in rows]
        return self.last_error is None
