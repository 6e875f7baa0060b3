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

**Not done.** All requests have one priority, so a large scan still delays a stream job's commits under a rate limit. A 503 response to HEAD has no body, so it counts as
throttling, and such an outage is reported after 60 s instead of about 2 s.
