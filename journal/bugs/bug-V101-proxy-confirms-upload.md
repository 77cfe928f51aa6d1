# V101: A proxy's own page with status 200 confirmed an upload

- State: fixed
- Test: `tests/cluster/test_store_proxy.py::test_repeats_an_upload_that_the_proxy_answers_itself`

**Found by** a model-run test of the proxy settings.

**Symptom.** A mock proxy answered the PUT of one block with status 200 and the page "Blocked". The `INSERT` was
acknowledged, but the block did not exist, so its rows were lost. That takes an `http://` endpoint, or a proxy or gateway that ends TLS.

**Cause.** Any 2xx response without an S3 error document counted as a success. The start-up probe does not detect a proxy that
filters by content or size.

| Option | Result |
|---|---|
| Compare the ETag with the MD5 digest | Rejected: they differ under KMS encryption |
| Require an ETag | Insufficient: a web server sends one with a static page |
| Require an ETag and an empty body | Chosen. In Amazon's API model, the output of PutObject has only headers |

**Fix.** Any other 2xx response to a PUT is a transient failure. An upload is repeated, and a conditional write has an unknown outcome.
