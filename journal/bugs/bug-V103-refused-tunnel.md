# V103: A proxy's refusal was reported as a failed connection

- State: fixed
- Test: `tests/store_contract/amazon_behavior_test.cpp::names_the_status_of_a_refused_tunnel`

**Found by** a model-run test of the proxy settings.

**Symptom.** When the proxy answered `CONNECT` with 407, as for a wrong password, the log said `Could not connect to server`.

**Fix.** libcurl has one error code for both cases, so the message now has the status of the `CONNECT` response.
