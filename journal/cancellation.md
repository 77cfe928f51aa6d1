# Canceling statements, lost clients and pipelined replies

## Waits that ignored statement_timeout

With every GET stalled and `statement_timeout = 500ms`, a lookup or a COPY TO ended after 4 s with 40001, and an INSERT committed after 7 s. Only DuckDB's fetches and lock waits checked the `Interruption`. Cache reads, the wait for a previous writer's commit, the upload backlog and the waits for a log position did not. An implicit commit also cleared the deadline before it wrote the buffered rows.

The options were compared by reading; only the last was built.

| Option | Fault |
|---|---|
| Put the statement's deadline in `RequestOptions` | A cancel request has no deadline, and the cache's error is 40001 |
| Asio's cancellation slots | They unwind by exception, through `run_concurrently` and `run_on`, whose children refer to the parent's frame |
| Run each statement as a task that the session can abandon | Every cached lookup pays for a task, and an abandoned write would still use the transaction |
| Carry the interruption in the executor | Every socket completion loses Asio's direct dispatch, and the cache's shared reads would inherit it |
| `CacheReader`: the cache and an `Interruption`, passed by value | Chosen |

Only the cache's own read runs as a separate task. It owns its arguments, so the statement can leave, and the statements that share the read get their result. A lookup that finds its decoded row groups in memory starts no such read. A waiting statement wakes at its deadline, and every 50 ms to check for a cancel request.

Server CPU time for each prepared lookup was measured in three alternating runs on an overloaded machine, and shows no difference beyond its noise. From memory: 26.2, 20.8 and 21.1 µs before, and 25.1, 23.6 and 20.9 µs after. With a 4 MiB memory cache: 59, 68 and 40 µs before, and 54, 58 and 71 µs after.

A proposed commit is never interrupted: its outcome is the log's. The proposal precedes the end of the uploads, so a small INSERT whose PUT stalls is already past that point.

`lock_timeout` used to lower the statement's deadline around a lock. Once reads honor that deadline, a slow read of a definition would have been reported as a lock timeout. It is now a deadline of `LockTable::acquire_lock`, which also covers the locks on users, and on new names, that had none.

## Lost clients

Nothing read the socket while a statement ran, so a killed client's locks were held until its statement ended. `ClientMonitor` asks the kernel twice a second, only while the session is not idle. Three cases need different evidence:

| Case | Evidence |
|---|---|
| The client closed | `POLLRDHUP`, in two consecutive checks, so that a short request followed by `close` still completes |
| It closed with requests that the server has not read | Its FIN waits behind the closed window, and its kernel still answers keepalive probes. The server sends a ParameterStatus message, which a closed socket answers with RST |
| It vanished | `TCP_INFO`: unanswered probes or retransmissions, and no packet for 8 s |

`TCP_USER_TIMEOUT` was rejected, because it also ends a live client that stops reading a large result. A short kernel keepalive alone was rejected, because it would close every pooled idle connection after a network interruption of seconds.

The first test of a vanished client failed although the server was right: the client's packet filter dropped the ACK of its query, so it kept retransmitting, and was not silent.

## Sync

Replies were sent only when no complete request was buffered, so they waited for the next statement of a pipeline. A write for each Sync would cost a system call for each lookup of a fast pipeline. Instead, a Sync that is followed by more input starts a 1 ms timer, and the completed replies are written in the background if they are still unsent then. A connection without pipelining never starts that timer.
