# A104: An unread log blocks the server

- State: fixed
- Test: `tests/faults/test_blocked_log.py`
- Change: `src/cli/queued_sink.cpp`

**Found by** a model-run test.

**Symptom.** If nothing read the standard error, a primary answered nothing but kept its lease, and a standby blocked in its takeover. `backup --follow` blocked in its progress line.

**Cause.** Each thread wrote its own events, under one mutex.

**Fix.** One thread writes a queue of 2 MiB, whose last eighth is for warnings and errors. Further events are dropped, counted and reported. For a regular file, the caller waits up to 50 ms for the write, unless the file has already stalled. spdlog's asynchronous logger was not used, because its queue is bounded in events instead of bytes, and an exit must wait for it with a timeout.

**Cost.** A kill loses the events that still wait for a pipe.
