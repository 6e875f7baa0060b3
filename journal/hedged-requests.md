# Hedged storage requests

## Problem

With 1% of the requests to S3 taking 20 s, a stream job with a Delta and a PostgreSQL sink had a median lag of 10 s and a p99 of 22 and 38 s, against 0.4 and 0.9 s without the fault.
A commit makes about ten requests one after another, and the only limit on each was the socket's timeout of 30 s.

## Options

| Option | Assessment |
|---|---|
| A short timeout and a retry | It discards the first request even if the store is slow for everyone, so a slow store serves nothing and gets more load. |
| Hedging in `ObjectStore` | Each read would need a second buffer, and each method its own code. |
| Hedging in the HTTP client, until the response's headers | Chosen. One class covers reads, listings and writes, only the winner's body is read, and the first request stays on the caller's thread. |

**Which writes.** The slower request can arrive at any later time. For a name that is written again, it would bring back old content. A first version hedged every `ObjectUpload`, but a review of the callers
found two that reuse a name: the list of a commit's rejected rows, and the empty file of an output directory. Only conditional writes are therefore hedged, and `completeUniqueName` is one.
If the first request of a write is refused while its hedge is pending, the attempt counts as failed, so that `WriteFailures` leaves the write in doubt.

**A lost object.** Writes of unique names were at first hedged without a condition, on the guess that overwriting an object with equal content is harmless. With [early uploads](early-uploads.md), many small files met a saturated store,
and two of four runs on 32 workers failed at their commit because a staged file was missing. A distributed MinIO undoes a write that fails on some drives, as one does whose client disconnects, and for a small object the undo deletes the earlier version too.
Two local MinIO nodes without parity showed it: after a successful write, a second one was aborted at a random time. That lost 73 of 1,374 objects without a condition, and none of 1,833 with `If-None-Match`.
The commit's verification caught the loss in those jobs, but the slower request can also arrive after a verification.

**Budget.** A hedge needs a token, 20 responses earn one, and at most 10 are saved. One throttled response removes all tokens, so a store that throttles one request in twenty gets no hedge.
The delay is three times a running estimate of the 95th percentile, and at least 0.5 s. A store that is slow for all requests raises it within about 30 responses.

The fault tests stop chosen requests in a proxy. A hedge has its own header, so that the proxy can refuse it and the test keeps its meaning.

## Result

With the same fault for 180 s and 9,629 requests, on a loaded machine, the median lag was 0.5 s, the p99 2.0 s and the longest gap 2.5 s. The slowest of the short queries beside it took 1.6 s (one run).

## What is left

- Deletions, writes through `writeObject`, parts of uploads and a stall within a response's body are not hedged. `writeObject` is on the path of batch commits, of Kafka sinks, and of checkpoints whose rows exceed a log record.
- The latency estimate and the budget are per process, not per bucket.
