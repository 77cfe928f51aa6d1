# Peer transport

## Problem

A replica spent 1.2 ms of CPU on a query with 3.6 peer reads. One thread carried all of a server's peer
traffic, so each read changed threads twice on the asking side, cache reads queued in front of the log
stream, and the primary copied each slot once for each follower on its protocol thread.

## Changes

- Cache channels run on the I/O threads, and the owner answers on the thread that read the request.
- `send_message` encrypts and writes on the calling thread. OpenSSL works on memory buffers, so any
  number of records take one system call, where Asio's stream took one for each 16 KB. Replies to the
  requests of one read share a record.
- The stream has its own threads, four on a candidate. A slot is queued by reference, and encrypted
  there.

They were made together, so their separate gains are unknown.

## Measurements

Everything ran on a shared machine with a load average of 40 to 65 on 32 cores. Times vary threefold
between runs; the wake-up counts are stable. `peer_benchmark`, three alternating runs, both ends:

| Case | CPU before (µs) | CPU after (µs) | Wake-ups before | Wake-ups after |
|---|---|---|---|---|
| 1 KB, one in flight | 150, 46, 157 | 50, 31, 103 | 4.0 | 2.8 |
| 1 KB, 64 in flight, 39 connections | 36, 30, 46 | 32, 34, 41 | 0.4–1.2 | 0.4–0.5 |
| 1 KB, 64 in flight, 199 connections | 46, 47, 67 | 28, 47, 30 | 0.4–1.2 | 0.4 |
| 30 KB, one in flight | 186, 157, 162 | 62, 62, 184 | 4.1 | 2.9 |
| 30 KB, 64 in flight | 74, 89, 92 | 47, 57, 66 | 0.7–1.4 | 0.3–0.4 |
| 15 KB to 200 followers, for each | 43, 40, 51 | 31, 39, 42 | | |
| 1 KB to 200 followers, for each | 22, 28, 33 | 23, 35, 34 | | |

Small messages under load gain nothing that we can measure, and neither does their fan-out.

Four clusters of 8 replicas ran at the same time, each with the `small` data, 5 MiB of memory cache and
3,000 queries/s. A query made about 3 peer reads. Three periods of 8 s:

| Version | Replica CPU per query (µs) | Wake-ups per query |
|---|---|---|
| Before, 2 I/O threads | 1,075, 1,107, 1,152 | 4.4–5.5 |
| After, with `--slice-reads never` | 854, 893, 877 | 3.5–4.3 |
| After | 767, 775, 800 | 3.5–4.2 |
| After, 1 I/O thread | 683, 680, 699 | 2.3–2.8 |

The second row also includes other changes of the same day, to partition maps and result encoding.

## Roofline

A round trip needs two sends, two receives and two wake-ups. In the benchmark, the kernel takes 58% of
the time, OpenSSL 19%, and copies 4%; our code and Asio take 11%. In a replica, the kernel takes 34%,
half of it to switch and wake threads, and OpenSSL 7%. What remains is to send fewer messages.

## Wrong guesses

- **That the transport was most of the 1.2 ms.** It is about a third.
- **Timers.** Each read arms one, but `timerfd_settime` is 0.3% of a replica's time. They stay.
- **libcurl and signing.** The `store` thread takes 0.9% of a replica's time at 0.023 requests per
  query. That is about 0.4 ms for a GET under the profiler, or 3% at 0.08 requests per query. Unchanged.
- **Disk hits.** One from the page cache takes 9 µs and no wake-up. Unchanged.

## Not built

- **A connection for each I/O thread and peer** would remove the third wake-up, when the reply arrives
  on another thread than the query's. The row with one thread bounds the gain at 12%. It multiplies the
  398 connections of a replica by the threads, and by calculation most replies would then need a
  separate acknowledgement packet, which is costly on a tunnel.
- **A relay tree for the stream.** The primary's cost grows with the followers, by at most 40 µs for
  each message and follower. We did not measure visibility with 200 servers.

## A cost

An I/O thread that is busy for 100 ms now answers probes late, and its peers bypass it for a second.
The separate thread did not have that weakness. Work on the I/O threads must stay short.
