# V241: A burst of more than 128 connections waited for a second

- State: fixed
- Test: `tests/cluster/test_connection_bursts.py::test_kernel_queues_a_burst_of_connections`
- Change: Each listener's backlog is `net.core.somaxconn`, in place of 128.

**Found by** the timeline of a commit. In each run with 512 sessions, a few of the first uploads took 1.1 to 1.2 s,
and all later commits of the table waited for them. `TcpExtListenOverflows` rose by 350 in one run.

**Cause.** Asio passes the constant `SOMAXCONN` to `listen`. The toolchain's headers are those of an old glibc, where it is 128. The
kernel drops a SYN beyond the backlog, and the client repeats it after 1 s. That applied to the SQL, peer and HTTP ports, and to the
store emulator, so every benchmark with a burst of store requests could have such waits.

**Fix.** `start_tcp_listener` asks for the largest backlog, which the kernel reduces to its limit.
