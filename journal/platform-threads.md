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

A new thread inherits the nice value of its creator, and long batch tasks lower theirs. They therefore have a pool of their own, so that a publisher never gets such a thread.

## Cost

Both versions ran at the same time against one MinIO, on two cores each and without start-up caches, on a loaded machine. The figures are the ratios of the new wall time to the old one in three runs, and include [hedging](hedged-requests.md).

| Work | Wall time | CPU time |
|---|---|---|
| The client's creation and first request | 1.07, 0.96, 1.24 | 1.15, 1.07, 1.09 |
| Three listings of 6,000 objects | 0.96, 0.86, 1.08 | 0.90, 0.88, 1.01 |
| 6,000 reads of 2 KB, 32 at a time | 0.60, 0.59, 0.67 | 1.12, 1.10, 1.18 |
| 4 GiB in ranges of 8 MiB, 8 at a time | 0.77, 0.82, 0.84 | 1.11, 1.06, 0.86 |
| 300 writes of 2 KB, one after another | 1.13, 1.17, 1.18 | 0.94, 1.03, 1.20 |
| Four uploads of 64 MiB | 0.97, 1.06, 1.05 | 1.09, 0.90, 0.93 |

The gain of the concurrent reads may come only from the load: more runnable threads get a larger share of a contended core. The cause of the slower small writes was not found.

## What failed

After a restart of MinIO, all six attempts of a request failed on different pooled connections that the server had closed. The JDK's client had silently repeated such a request.
That is not safe for a conditional PUT, whose caller must know that an earlier attempt may have arrived. The SDK does not expose the pool, which validates a connection after 2 s without use, so the retry delays now add up to at least 2.1 s.
