# N07: A recursive query that names itself in ORDER BY closed the connection

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[recursive_queries]`, `tests/unit/server/query_handler_test.cpp`, `tests/unit/cache/object_cache_test.cpp::exception_fails_only_its_read`

**Cause.** The binder counted the references before it bound `ORDER BY`, `LIMIT` and `OFFSET`. The query thus counted as
not recursive, and the printer looked up a name that it had not yet defined.

**Fix.** The count includes those clauses, which gives PostgreSQL's 0A000. The other positions that PostgreSQL forbids
were answered: a subquery in an expression, the nullable side of a join, `EXCEPT` and aggregates. They now give 42P19.

**Cost.** Those forms no longer run.

## An exception of a statement ended its connection, or the server

**Found by** a model-run test of recursive queries, one of which made the binder throw `std::out_of_range`.

**Cause.** Only the listener caught exceptions, and it closed the connection. Work that a statement spawns or posts had no
handler at all, so its exception ended the process.

**Fix.** `QueryHandler::run` turns an exception of any message into an error, and takes the usual path of errors. The
encoders of backend messages remove an incomplete message. Spawned work returns its exception as the error for which the
statement already waits: scans, partial aggregates, estimates, COPY, sorting, encoding, uploads, and shared, hedged and peer reads.
Like any failed store request, the last four reach the client as 40001.

An exception in the commit of a write gives 08007. XX000 would claim a rollback, although the changes may have been proposed.

**Rejected.** A handler in `spawn_task` alone would leave the waiting statement without a result, and would let the replication
loop continue after a partial update. An exception there still ends the process.

**Limit.** mimalloc aborts when the kernel refuses memory, so `std::bad_alloc` comes only from size checks and libraries.
The memory budget is what prevents exhaustion.

**Cost.** One coroutine frame for each spawned read, and one read of a thread-local counter for each backend message.
