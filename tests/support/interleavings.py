"""Runs the statements of several sessions in one order, on PostgreSQL and on Fenceline."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
from support.transaction_waits import count_transaction_waits
from support.waiting import wait_until

SESSION_COUNT = 3


def fetch_outcome(connection, sql):
    try:
        cursor = connection.execute(sql)
    except psycopg.Error as error:
        return error.sqlstate
    return sorted(cursor.fetchall()) if cursor.description else cursor.statusmessage


@contextlib.contextmanager
def open_sessions(server, setup):
    """Yields the connections and an executor. No statement or transaction outlasts the block."""
    with ThreadPoolExecutor() as executor, contextlib.ExitStack() as stack:
        connections = [server.connect(prepare_threshold=None) for _ in range(SESSION_COUNT)]
        for connection in connections:
            stack.callback(connection.close)
            stack.callback(fetch_outcome, connection, "ROLLBACK")
        connections[0].execute(setup)
        try:
            yield connections, executor
        finally:
            for connection in connections:
                if connection.info.transaction_status == psycopg.pq.TransactionStatus.ACTIVE:
                    connection.cancel()


def wait_until_done_or(future, is_blocked):
    with contextlib.suppress(TimeoutError):
        future.result(0.02)
    wait_until(lambda: future.done() or is_blocked())


def record_steps(postgres, setup, steps):
    """Returns each pair of session and SQL that ran, with the outcomes that it caused, by session.

    Skips the steps of a blocked session. Ends before a second one blocks, after which the outcomes
    would depend on timing."""
    record, futures = [], {}
    with postgres.connect() as observer, open_sessions(postgres, setup) as (connections, executor):
        process_ids = [connection.info.backend_pid for connection in connections]
        for connection in connections:
            connection.execute("SET deadlock_timeout = '1h'")
        for session, sql in steps:
            if session in futures:
                continue
            futures[session] = executor.submit(fetch_outcome, connections[session], sql)
            for other in reversed(futures):
                query = f"SELECT pg_blocking_pids({process_ids[other]})"
                wait_until_done_or(
                    futures[other], lambda query=query: observer.execute(query).fetchone()[0]
                )
            ended = [other for other, future in futures.items() if future.done()]
            outcomes = {other: futures.pop(other).result() for other in ended}
            if len(futures) > 1:
                break
            record.append((session, sql, outcomes))
    return record


def replay_steps(cluster, setup, record):
    """Requires the same statements to block, and each to have the recorded outcome."""
    url, futures = cluster.http_urls["candidate-1"], {}
    with open_sessions(cluster, setup) as (connections, executor):
        for index, (session, sql, outcomes) in enumerate(record):
            history = "\n".join(map(str, record[: index + 1]))
            wait_count = None if session in outcomes else count_transaction_waits(url, "lock")
            futures[session] = executor.submit(fetch_outcome, connections[session], sql)
            if wait_count is not None:
                wait_until_done_or(
                    futures[session],
                    lambda count=wait_count: count_transaction_waits(url, "lock") > count,
                )
            for other, expected in outcomes.items():
                assert futures.pop(other).result(30) == expected, history
            assert not any(future.done() for future in futures.values()), history


def parse_steps(script):
    """`|` separates the steps, and each begins with the index of its session."""
    steps = [step.split(maxsplit=1) for step in script.split("|")]
    return [(int(session), sql) for session, sql in steps]


def compare_transactions(servers, setup, isolation_level, steps, final_query):
    """Runs `steps` in one transaction for each session, on a cluster and on PostgreSQL."""
    cluster, postgres = servers
    sessions = range(SESSION_COUNT)
    begin = f"BEGIN ISOLATION LEVEL {isolation_level}; SELECT 1"
    # A blocked session skips a COMMIT.
    commits = [(session, "COMMIT") for session in sessions] * 2
    steps = [*((session, begin) for session in sessions), *steps, *commits, (0, final_query)]
    record = record_steps(postgres, setup, steps)
    replay_steps(cluster, setup, record)
    return record
