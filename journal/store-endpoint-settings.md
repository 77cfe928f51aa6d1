# AWS endpoint settings, proxies, and responses that no retry resolves

The client read AWS credentials, but ignored `AWS_ENDPOINT_URL`, `AWS_USE_FIPS_ENDPOINT` and the proxy
variables without a message. With keys and an endpoint for MinIO, it sent its requests to Amazon S3.

## Settings

Each is honored, with the precedence, host names and refusals of botocore's configuration code and S3
endpoint rules. Refusing them all would have left a network that requires a proxy without a way to run.
Nothing here ran against Amazon S3 or STS.

| Question | Decision |
|---|---|
| Let libcurl read the proxy variables? | No. The client pins each request to an IP address, which a proxy would get in place of the name. libcurl reports its choice only after a request, and the AWS runtime's matcher for `no_proxy` has no installed header, so the client has its own |
| A proxy for a loopback endpoint? | Never. `http://` is accepted there only because the data stays on the machine |
| FIPS beside another endpoint? | Refused, as in the AWS SDKs. `cluster up` clears the setting for its emulator |
| FIPS for STS? | `aws-c-auth` 0.10.4 has no such setting, and uses an endpoint override as a host name on port 443. So a role needs `AWS_ENDPOINT_URL_STS` |
| The profile's region with keys from variables? | Still unused, as release 2 documents |

## Responses

| Response | Why it is reported with its remedy, and not handled |
|---|---|
| 301, 307 | Following it would send data to a host that passed no check for TLS, FIPS or `no_proxy` |
| `RequestTimeTooSkewed` | Signing with the store's time would hide a clock that also gives `now()` |
| `InvalidObjectState` | A restore takes hours, and needs a permission that servers lack |

The SQLSTATE stays 40001. Nothing has changed, and a server with a right clock or a cached copy can answer.
