# Platform threads instead of virtual threads

## Problem

A newly started node could deadlock for good while it kept sending heartbeats ([stalls-2](bugs/masters/stalls-2-virtual-threads-deadlock.md)). It happened to a master in one of 28
history checks, and to a worker in one of three longer ones, where all carriers waited for the initialization of the S3 client's `GetObjectResponse`.
A virtual thread that waits for a class's initialization pins its carrier. If the initializer needs a monitor whose next owner is an unmounted virtual thread, and all carriers are pinned, nothing runs again.

## Options

| Option | Result |
|---|---|
| More carriers, or initializing known classes early | Rejected without a trial. Both only make the cycle rarer, and any class of any library can start it. |
| Platform threads with the JDK's `HttpURLConnection` | An interrupt does not end a platform thread's socket call, and the SDK's timeout did not end a blocked write of that client ([foreign-files.md](foreign-files.md)). A stalled PUT would never end, and a cancelled scan would wait for 30 s. |
| Platform threads with Apache's HTTP client, which can abort a request | Chosen. `InterruptibleHttpClient` turns an interrupt into an abort, so cancellation is as fast as it was with virtual threads. It now also ends the requests of task and publisher threads, which it did not before. |

`BackgroundThreads` is one unbounded pool per process, so a request usually finds an idle thread. `BoundedExecutor` gives a caller its limit and its `shutdownNow` on that pool.
A PUT no longer needs a second thread, and one below 1 MiB no longer waits for `100 Continue`, which saves a round trip.

`ModuleOrderTest` refuses virtual threads in Keelson's classes, and found two uses that a search for the word had missed: `Gatherers.mapConcurrent` starts them too. `LibrariesTest` searches the archive's libraries for the names of the methods that start them, which finds reflective calls too. No library has one.

## What failed

After a restart of MinIO, all six attempts of a request failed on different pooled connections that the server had closed. The JDK's client had silently repeated such a request.
That is not safe for a conditional PUT, whose caller must know that an earlier attempt may have arrived. The SDK does not expose the pool, which validates a connection after 2 s without use, so the retry delays now add up to at least 2.1 s.
