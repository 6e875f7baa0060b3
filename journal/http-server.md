# The HTTP server: Netty in place of the JDK's

## Problem

A leader of 640m had exited twice with `OutOfMemoryError` in a test that kills masters during snapshots (members-1). Two earlier commits survived the same test,
so a change to the Raft code was suspected.

## What did not explain it

All runs used 6661d097 and that test.

| Guess | Trial | Result |
|---|---|---|
| Ratis resends a snapshot to a dead master in a busy loop | 7 minutes on 32 cores; 5 minutes on 4 cores without AOT caches; 5 minutes on 2 cores | No failure. The loop is real, but costs only CPU time. |
| Failed connections retain their handshake timers, or a client connects to itself | Ports in the ephemeral range, and a heap of 96 MiB | No failure. The heap had at most 22 MiB after a collection. |

## Cause

The JDK's HTTP server does not expose its sockets. To cancel the planning for a client that had left, `DisconnectDetector` read `/proc/net/tcp6` and `/proc/net/tcp`
into a string, once a submission had taken 300 ms. These files list every socket of the network namespace, at up to 180 bytes each, and the read made several copies.

Beside 320,000 idle sockets, which is what 400 workers on one machine hold, one submission of 566 ms ended a leader of 640m with `OutOfMemoryError`. No master was down.
The original test still passed in two runs beside those sockets, presumably because it planned each query within 300 ms.

That the two original failures had this cause is an inference, as they left no heap dump. A night run with 400 workers used the same machine in the same hour, and a new leader plans slowly.

## Decision

Streaming the table would bound the heap, but each slow submission would still scan all sockets three times a second. The JDK's server also needed a thread interrupt to
time out a write, and process-wide system properties for its limits. `protocol.http.HttpServer` uses Netty, which the nodes already have, and its handlers return a
`CompletionStage`, so a waiting request needs no thread.

Netty's `HttpObjectAggregator` would buffer each body before its token is checked: 8 MiB on each of 2,000 connections. A connection instead stops reading while 8 KiB of its
body are unread, and writes a response 8 KiB at a time. A closed connection counts against the limit until its handler ends, which bounds the handlers' threads.
