# S3 throttling as backpressure

**Problem.** Behind a proxy that answers 503 SlowDown above 100 requests/s, a job with 1,500 partitions was still verifying its commit after 204 s, with 17,295 accepted and
30,575 throttled HEAD requests. Each file took one request, 32 were in flight whatever the server answered, and one request's sixth failure discarded all results.
Two seconds of throttling also refused a submission, and one throttled key of a bulk deletion cancelled a log checkpoint.

**Decision.**
- `BackpressureClient` halves a bucket's concurrency once per group of throttled requests, and raises it with each success. There is no limit before the first throttling.
- A throttled request is repeated with jitter until no request to the bucket has succeeded for 60 s, or for 5 minutes at most. Callers therefore keep their progress.
- A request waits at most 2 s for a permit. Otherwise one hanging request at a limit of 1 would stop a node's checkpoints.
- A batch commit lists its staging directory once, and sends HEAD only for files that the listing lacks. Plain output directories exist only on file systems.

The SDK's own retry strategies count attempts, and its adaptive mode has one rate per client instead of one per bucket. They were not measured.

**Result**, from one run on MinIO: the throttled job takes 27 s and 14 HEAD requests. Its 2,724 PUT requests alone need 27 s at that rate. The listing removed the HEAD requests;
the limiter's own gain was not measured. A submission waits through 45 s of throttling.

**Priorities.** With that limiter alone, a node always keeps one request in flight, so enough nodes keep the server throttling, and each of a checkpoint's serial requests fails as often as a scan's.
Batch tasks and planning therefore have `AdaptiveRateLimiter`, which paces requests. Checkpoints and commits keep the concurrency limiter.

| Option | Verdict |
|---|---|
| The leader divides a rate among the workers | Not built. S3 does not publish its limit, which depends on the key prefix, and other clients share it. |
| Each node raises its rate by a constant per second | Rejected by calculation: the throttled fraction grows with the square of the node count. |
| Each success raises the rate by 3% of its square root; throttling lowers it to 70% | Chosen |

In `AdaptiveRateLimiterTest`, 1 to 1,000 simulated nodes use all of the server's rate, and 1.5% to 4.1% of the checkpoint requests are throttled. Shares are uneven: the slowest node gets a quarter of the mean.
With a minimum of 0.5 requests/s instead of 1, it got 19%.

**Not done.** Garbage collection has the normal priority, and a batch job's status does not name throttling. A 503 response to HEAD has no body, so it counts as
throttling, and such an outage is reported after 60 s instead of about 2 s.
