# The store client on Amazon S3

Nothing here ran against Amazon S3. The tests use the emulator, MinIO and a loopback mock.

## The store's URL

A URL parser dropped everything after `#` or `?`, so `tenant#1` and `tenant#2` were one database. It
also decoded `%31`. Taking these characters literally would have opened a new, empty database after an
upgrade, so they are refused. Spaces and non-ASCII text are literal, which keeps a prefix that was
written as `a%20b` reachable.

## The check of preconditions

Six races of 8 writes accepted a store with a 1 ms window in 2 starts of 20, and a supervisor repeats a
start until it passes.

A race detects the window only if the second write is evaluated within 1 ms of the first. These
probabilities are calculated for the `s3` profile, not measured:

| Writes in a race | Detection for each race | For each write |
|---|---|---|
| 2 | 1.9% | 0.9% |
| 4 | 3.4% | 0.85% |
| 8 | 5% | 0.66% |
| 32 | 9% | 0.3% |

So many small races are cheaper than a few large ones. A race of 4 that takes T counts as 4 ms / T, and
the check ends when each precondition has a sum of 8: a miss has a probability of 1 in 3,000. That is
about 270 rounds and 2,200 writes with S3's latency, and at least 32 rounds on a fast store. In virtual
time, 200 of 200 defective stores are refused, and the check of a correct one takes under 2 s.

| Option | Why not |
|---|---|
| An exit status that systemd does not restart | A reboot, another supervisor or another candidate tries again |
| Record a pass, and skip the races afterwards | The record survives a copy to another store, and an upgrade of the store |

The refusal is therefore an object in the bucket.

## Stalls

libcurl's low-speed limit applied only to GET. It took a LIST of 3.5 s for a stall on every attempt,
and did not end a stalled body within a read's 4 s.

Ending an attempt after 2 s would repeat the first mistake for writes: the `slow-map` profile needs 3 s
for a PUT. So the stalled attempt continues beside its duplicate. Progress of an upload excludes the
socket's send buffer, which can hold a whole block. A conditional write is duplicated too: its callers
already read back after 412, because libcurl repeats a request on a closed connection.

One deadline covered all pages of a listing, so 18 pages of 3.5 s could never finish. Each page now
has its own.

## Addresses

libcurl connects to the first address of a name. `CURLOPT_DNS_SHUFFLE_ADDRESSES` spreads connections, but
a retry can draw the same address, and the protocol's own repetition of a conditional write is a new
request. So the client resolves the name, remembers failures, and passes `CURLOPT_CONNECT_TO`.
A 503 changes the address but keeps the connection, because handshakes would add load under throttling.

## Object Lock

It requires `Content-MD5` or an `x-amz-checksum-` header. The signature already needs the body's SHA-256,
so `x-amz-checksum-sha256` costs no second pass over the body.
