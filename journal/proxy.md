# The proxy

## Problem

With a stock driver, a frozen replica hung its clients for as long as it was frozen, each restart gave errors, and after a switchover 197 of 225 later writes failed with 25006.
One slow machine of 40 gets 2.5% of the queries, and so decides the p99. Only the client's own machine can work around a silent server, so `fenceline proxy` runs there.
It must hold no secret of the cluster, parse no SQL, never repeat a write, and leave a client unable to tell that it was moved.

## Design

| Part | Decision | Code |
|---|---|---|
| Login | The proxy passes the SCRAM exchange through, without the channel-binding mechanism. The server recovers the client key from the proof, and returns it encrypted and signed with the cluster's secret, with the user's name and an expiry. Any server checks that token against the user's current verifier | `server/login_token.h`, `proxy/client_login.cpp` |
| State | Before each ReadyForQuery, the server reports whether the session can move, its position, and the changed entries of a map: settings, transaction and sequence values, each prepared statement, each description of a text. The proxy stores the map without reading it | `sql/session/session_transfer.h`, `server/proxied_session.h` |
| Move | One round trip after the TLS handshake: a start-up message with the token, then the map and the position. The server waits up to 1 s for that position, or refuses | `proxy/client_session.cpp` |
| Discovery | The primary's heartbeat carries the SQL addresses, so each server has them. A session's report includes them when they change | `replication/stream_publisher.cpp` |
| Health | One connection to each server, without login or TLS, asks for its role and zone every 200 ms, and every 25 ms while a statement waits. 50 ms without an answer is silence | `proxy/server_monitor.h` |
| Choice | By role, then slowness of probes, then zone, then connections. A session leaves an unusable server before its next request, and looks for a better one once a second | `proxy/server_table.h` |
| Resend | The proxy stores the request, and holds its reply up to 64 KiB. It opens the next connection while the first may still answer, and closes the loser | `proxy/session_relay.h`, `resend_budget.h` |
| Writes | A request with Query or Execute is repeated only after the server's refusal message. Otherwise a lost connection gives 08007 | the same |
| Cancel | The client's key has the proxy's own secret, which leads to the session's current server and key. A canceled request is not repeated | `ClientSession::cancel_request` |
| COPY | Data passes in parts. A server ignores Sync during COPY, so each report also has the count of messages read, and the session moves only if the proxy's count agrees | `proxy/session_relay.cpp` |

## Options that were rejected

None of these was built or measured; each fell to an argument.

- **Repeat after the SQLSTATEs 25006 and 57P01.** 57P01 also means `pg_terminate_backend`, and "your driver has cached an outdated type". Hiding the first defeats the operator, and hiding the second defeats a guard against wrong values. So the server sends a message of its own before the error, and only if the request has committed nothing.
- **Replay the client's SET and Parse messages.** That needs a SQL parser for `set_config`, `SET LOCAL` and rollbacks, and infers new parameter types after a migration, which is how poolers misread binary values (H202, Y601, Z901).
  A statement instead moves with the type OIDs and a hash of the columns that its client was told.
- **Prepare all statements during the move.** A statement whose table is dropped, or not cached in a store outage, would block the move. Each is prepared at its first use.
- **Sign the state.** It would tie the state to the cluster's secret, which the bucket has. Instead an import checks what a statement would: `apply_setting`, the role at each statement, and each type.
- **Resend after a fixed delay.** That repeats every report and every read of the store. A probe separates a silent server from a busy statement.
- **Probe as a logged-in user.** The proxy has a token only while a client is connected, and `/ready` must work before. The reply has only the role, which `/ready` of a server shows anyway, and the zone. A forged one costs time: logins still verify TLS, and servers their role.
- **Pass a pipeline through.** A server that refuses one request can run the next, and repeating both would apply that twice. One request at a time costs a round trip for each Sync.
- **Let a stopping server close idle connections.** A write that is sent at that moment has an unknown outcome. The server waits up to 1 s for the proxies to close theirs.
- **A token of minutes.** An idle client cannot renew it once its server has failed. It lasts a day, is renewed every 10 minutes of use, and ends with a change of the password.

## What tests found

`tests/support/forced_moves.py` refuses each request of a session that can move, and so forces a move before it. Run through that, the tests of the extended protocol and of migrated types found three faults:

- The proxy took a Query message for the end of a request, but a server skips it after an error in the extended protocol. Both then waited.
- Describe gave a moved statement's new parameter types, and the next move kept only the old ones. After a reverted migration, that could misread a binary value. Such a Describe now fails with 0A000.
- Each move sent the client all ParameterStatus messages again. It now sends only changed values.

Before that last fix, 55 of 76 of those tests passed. The others expect the description or binary value that a direct connection accepts, or a binary COPY after a structure change, where a moved session gets an error.

psycopg reports no SQLSTATE if a connection closes before ReadyForQuery, so the proxy sends one after 08007.

## Not built yet

1. **Shared connections, and a choice for each statement.** Each client has one server connection, so a move costs a login, and 10,000 clients need as many server connections. The state and its restoration already are what a shared connection needs; the server lacks a message that resets one.
   Then the choice can use outstanding requests and statement latency. Today only the latency of probes counts, which misses a slow disk.
2. **A full race.** The first server is closed when the second has restored the session, and not when that answers.
3. **Routing a prepared lookup to its owner.** It needs 1, and a description of the key ranges that does not reveal key values.
4. **Measurements.** Nothing is measured against PgBouncer, with 10,000 connections, or with the benchmark's disturbances. The proxy has one thread, and makes an `epoll_ctl` call for each read.
5. **Fewer bound sessions.** The definitions that guard a binary COPY do not move, so a moved session is refused one after any structure change. Described enum parameters, and a named statement that was described again after a migration, bind a session.
   `pg_backend_pid` is recognized in a statement's text, and so not within a view. The time zone of a statement's literals does not move with it, so a later SET binds the session ([B102](bugs/bug-B102-moved-statement-literals.md)).
   In a failed transaction, Describe of a moved statement without a result gives 25P02 instead of its description.
6. **A single connection that the network drops** while the server answers probes ends only by TCP's timeouts. A login whose server freezes during the SCRAM exchange fails after 10 s.
7. `cluster up --proxy`, `make demo`, a systemd unit, options from a file, a server's `/routable` state in its probe reply, and the client, SQL and history suites through the proxy with a forced move before each statement.
