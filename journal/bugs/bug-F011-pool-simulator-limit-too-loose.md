# F011: The pool simulator's check of the request limit was too loose

- State: fixed
- Test: `tests/unit/pool_simulator/simulation_test.cpp::detects_a_server_without_admission_control`, and the other `detects_` tests of the quota

**Found by** a model-run review of `8a7b04e7`.

**Symptom.** One server could send 1.95 times the cluster's limit in a second: before a grant, after one expired, outside an overload, and always as the primary.
Nothing added up the servers, except in one second of the final overload.

**Cause.** That commit let lookups borrow from the cluster's limit, and exempted each state in which they may.

**Why the old check cannot return.** It held every request to its server's grant. The manual now promises the opposite for lookups: none is refused while the cluster's lookups fit the limit,
however they are spread. The old check bounded the cluster only through the sum of the grants and their bursts, so the new one bounds that total directly.

**Fix.** `QuotaCheck` has a rule for each exempted state. The simulated store now also answers 503 beyond the limit, as the emulator does. Before, it never did, so the servers' reaction without a primary was not simulated.

| Requests | Rule | Planted defect |
|---|---|---|
| Paced ones, in every state | The old bound: the grant and its burst. Without a grant, an equal share | A direct test of the rule |
| All, in an overload | The old bound, now on the primary too. Its reads wait up to 5 s, so a grant covers that long | `kIgnoresOverload`, `kExemptsPrimary` |
| All, of the servers that are in contact with the primary | Together they never empty the store's bucket of one second, in any interval | `kSkipsAdmission`, `kTakesWholeLimit` |
| All, without a primary, at 2.5 times the limit | From the fourth second on, the store throttles at most 10% of the limit. Every fourth seed ends so | `kIgnoresThrottling` |

The rule for the cluster is the first to report each of the first four defects, so the test of `kExemptsPrimary` reads its own rule's counter.
The product passed 200 seeds with the last rule in each, without a change.

**Failed attempt.** A first rule for the last row allowed no second above the limit. 5 of 40 seeds sent 414 to 416 requests of 400, because the shares grow
between two 503s by design, within the store's burst.

**What the rules leave open.** A server without contact to the primary may send lookups at the whole limit until the store throttles it, as the manual promises.

**The timeout of a read.** At first, a 503 for any request gave each concurrent read the 11.5 s of a faulty store. Now only a 503 for the read's own block extends its 2 s, by the 1.3 s of one retry.
The product passed 400 seeds. Without any extension, seed 21 fails with a read of 2,014 ms.

**Cost.** None in the product. A quarter of the seeds simulate 5 s more.
