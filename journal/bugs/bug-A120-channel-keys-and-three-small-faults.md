# A120: Channels never renew their TLS key, and three smaller faults

- State: fixed
- Test: `tests/unit/rpc/tls_session_test.cpp`; `probes_an_idle_outgoing_connection`; `repeats_a_ranged_read_whose_response_has_the_wrong_size`; `depends_on_the_memory_that_the_process_may_use`
- Change: A key update after 2^23 records, keepalives on each channel, one repeated request, and the control group's memory limit

**Found by** a model-run reading of the code against RFC 8446, 5.5, and the manual.

| Fault | Fix |
|---|---|
| One AES-GCM key encrypted any number of records. Its limit is about 24 million | `TlsSession` sends a KeyUpdate after 2^23 records |
| An idle outgoing channel never noticed that its peer had vanished | Both ends probe after 5 s and then every second, and the delivery timeout of 10 s closes the channel. With probes 5 s apart, one lost probe closes it, and a test once lost a healthy channel after 15 s |
| A ranged response of the wrong size gave 40001 at once | The request is repeated once, on a new connection |
| `select_read_mode` compared the cache with the machine's memory | It uses `read_memory_capacity` |

**Cost.** A range that exceeds its object takes two requests to fail.
