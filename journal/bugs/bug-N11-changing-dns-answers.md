# N11: Under 503s, changing DNS answers discarded the connections

- State: fixed
- Test: `tests/store_contract/amazon_behavior_test.cpp::keeps_its_connections_after_throttling_although_the_dns_answer_changes`, `tests/unit/object_store/address_selector_test.cpp`
- Change: A working address of the store stays in use when a DNS answer omits it.

**Cause.** Each failure causes a resolution within a second, and each resolution replaced all addresses.
Amazon S3 gives 8 other addresses each time, and libcurl reuses a connection only for the same address.

**Fix.** An answer only fills vacancies. An address that the answer omits is dropped if its last request
failed, if it has throttled without a success for a whole exclusion, or after 5 minutes.

With 16 writers, 2% of 503s and 8 new addresses each second, a primary opened 388 connections in 15 s
before the fix, and 4 after it (one run each).

| Option | Why not |
|---|---|
| Keep the union of all answers | Each new address needs its own connections, so the handshakes remain |
| No resolution after a 503 | One 500, or the timer of a minute, would still replace all addresses |
| No exclusion after a 503 | A node that is out of service answers 503 too, and would get its share of the lease's writes |

**Cost.** If the name moves while the old address works, the client follows within 6 minutes instead of 1.
