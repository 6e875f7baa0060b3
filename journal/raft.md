# Raft: Ratis on the cluster's own transport, behind a vote gate

All figures are from one shared 32-core virtual machine with loopback connections and a 0.16 ms `fdatasync`, while other
builds ran; each row gives the load average.

## Problem

The log must survive a master that returns with an empty, old or torn disk, and scheduling must resume within 2 s of the
loss of a leader. Plain Raft loses acknowledged entries when a rolled-back member votes for a lagging one.

## Transport: gRPC or our own

The plan was Ratis over gRPC, with a server interceptor for the gate and `leaderElectionManagement` to pause the member's
own campaigns. It was never built, because reading the Ratis 3.3.0 source showed three problems:

- A paused member whose election timer fires becomes a candidate without starting an election, and resuming does not
  start one. When the whole group restarts, every member can end in that state.
- A server interceptor cannot see the member's own campaign, which is a vote for itself.
- gRPC needs its own port, token check and TLS setup.

Ratis lets the application supply the RPC layer. `RatisRpc` and `RaftCallHandler` carry its four calls over the
transport that workers use, so the gate checks votes in both directions and nothing is ever paused. Ratis's default log
appender is then synchronous, with one append in flight, as the gRPC settings would have made it.

Ratis never lowers a follower's match index, so a follower that lost acknowledged entries got nothing until the next
write. `RatisRpc` restarts the appender when a reply contradicts the match index; no filler entries are needed.

## The gate

`RaftModel` has three members, three terms, and one restart from any earlier state of the disk. With the real `VoteGate`
no reachable state has two leaders in a term or diverging commits. Each of four weaker gates reaches one: ignoring the
reported terms in votes, ignoring the reported logs in votes, accepting all appends, and asking only a majority. The
model has no message delay inside a call, no second rollback and no membership change.

With the gate switched off, `ReplicatedLogTest` elects the lagging member for a rolled-back and for a torn disk. For an
empty disk it does not, because Ratis ignores the votes of empty logs. For the same reason two emptied masters of three
elect nobody; the operator copies the surviving directory.

Two additions are for liveness and are argued, not modelled:

- A reported last entry may exist only in the reporter's memory. If that member then loses power, no log satisfies the
  bound. So a member without a leader collects reports again, which equals another restart.
- A replacement removes the old master before it adds the new one; otherwise the new one's gate waits for the dead one.

A wrong guess: refusing votes at a closed gate is harmless. Ratis waits a whole election timeout after a refusal, and the
first leader came 1.07 s after the gates opened. Delaying the vote instead gave 0.21 s (one run each; the first
in one JVM, the second in three).

About half of all first elections need a second term. The guess was a split vote, since all gates open together. Spacing
the first campaigns 250 ms apart did not help: 0.57 to 1.68 s from the last open gate to a leader, against 0.49 to 1.80 s
(eight starts each, load 57 to 80). It was removed.

A 110 s soak with three submitting clients, snapshots every 50 entries and 23 random faults (kill, wipe, pause, kill all)
acknowledged 1,189 submissions. All 1,189 jobs existed once and succeeded, as did all 2,454 of a second soak of 200 s.

## Failover

Three masters, four workers, a file-to-Delta stream at a 200 ms interval; seconds from the signal, four trials each, load
14 to 19.

| Signal to the leader | New leader answers | A small job has finished | Longest gap between stream commits |
|---|---|---|---|
| `SIGKILL` | 0.25-0.37 | 0.50-0.70 | 0.79-1.16 |
| `SIGSTOP` | 1.24-2.42 | 1.50-2.55 | 1.69-2.66 |
| `SIGSTOP`, with the silence check below (eight trials, load about 50) | 1.40-1.70 | 1.48-2.29 | 1.56-3.10 |

The first row is `EarlyElection`: a refused connection proves that the process has ended, so nobody waits for a timeout.
The second is Ratis's election timeout of 0.9 to 1.3 s alone. Its tail is long because a follower sleeps for a whole
timeout between checks. For the third, each master checks the same 1.3 s every 50 ms: a follower campaigns if a majority
reports silence too, and a leader without a majority resigns. A master that was itself paused skips the check. That
removes the tail of the election without a lower threshold; under that load two trials of eight still needed more than
2 s to finish a job. A shorter timeout was not tried.

Three masters that shared two cores with 16 busy loops for 45 s had no election, before the silence check (406 small jobs,
the slowest 0.49 s) and with it (305 jobs, 0.62 s).

## Append latency

One empty append through the REST API, 700 in a row after 700 of warm-up, load about 20:

| Setting | Median | p99 |
|---|---|---|
| Commit-index entries in the log (Ratis's default) | 8.7 ms | 16 ms |
| Without them | 7.9 ms | 112 ms |

The guess was that these entries double the latency, since each append is followed by a second round trip. They cost a
tenth. The tail without them is probably a missed wake-up in Ratis's 100 ms wait, which the second entry normally ends.
At load 48 an append took 11.4 ms: 4.0 in the follower, 3.8 between the two processes and 3.6 in the leader. The disk is
a small part; an append passes through about fifteen threads.

### Second attempt: the code is cold

`AppendLatencyBenchmark` (three processes on four cores, 4 KiB records, no AOT cache, load 12, one run) took 13.8 ms for each of
the first 150 appends and 3.7 ms after 3,000. A CPU-time profile of the leader had no peak: `fdatasync` was 9% of the samples,
socket writes 5%. Timestamps at eight points (load 259) spread the time over every thread switch, and a bare pipe round trip
between two processes on this virtual machine takes 0.22 ms. So an append costs about eleven wake-ups, plus a long path of code
that a master runs too rarely to compile: a job makes 2 to 30 appends, and the JVM's first threshold is 200 calls.

The table is from the shared machine (load 88 to 121), not from a quiet one. Four clusters of three masters and two workers ran
side by side on four cores, and one client alternated between them. Each cell has the medians of three runs, in milliseconds.
"Append" is an empty one through the REST API, 60 times, 20 ms apart. The job sums 100,000 Parquet rows by key, from the request to the
last row. Each row includes the changes above it.

| Change | Append | Jobs 2 to 20 | Jobs 60 to 80 | First job |
|---|---|---|---|---|
| None (d1b0c70) | 6.9, 11.8, 9.7 | 31, 58, 46 | 26, 39, 38 | 166, 334, 274 |
| No commit-index entries; no directory listing per append; encrypted plans | 6.5, 10.7, 9.3 | 33, 53, 43 | 24, 39, 36 | 163, 328, 255 |
| C1 compiles after 16 calls | 6.7, 10.3, 9.4 | 32, 52, 43 | 21, 32, 30 | 183, 399, 294 |
| The AOT cache is trained on 300 appends as a follower and 300 as the leader | 3.5, 5.7, 4.6 | 27, 47, 40 | 20, 29, 28 | 173, 380, 284 |

The training halves an append. The lower threshold gains a sixth of a later job and costs the first job about a tenth.

- Wrong guess, again: that the commit-index entries were the cost. Removing them gained 4 to 9%. They stay off because they
  double the log's entries and syncs. `AwaitForSignal` does drop a signal that precedes the wait, so the monitor thread now
  wakes an appender that has entries, every 50 ms.
- Failed: turning off Ratis's composition of appends, to save a thread switch in the follower. On an overloaded machine the
  leader retried an append that was still running, and the follower threw "Already running a method". The last three rows
  were measured with it off; it is on again.
- Not built: starting a job's tasks while its submission is in flight. It would save one append of a job that a command
  waits 240 ms or more for. [Queries now do so](fixed-costs.md#running-ahead-of-the-log).

## Reading Ratis 3.3.0

Ratis's source against our use of it. "Read" means that no test produces the fault.

| Ratis | Consequence | Now | Evidence |
|---|---|---|---|
| Creates `sm/` only when it formats, and removes it for a moment when it installs a snapshot | No snapshots, and an error with a directory listing after every entry | Created at the start; a failed snapshot stops the master | Test |
| Starts although the log begins after the latest snapshot, also when it cannot read a checksum file | The state machine spins on the missing entry | The start is refused | Test |
| Leaves `tmp/`, `sm.tmp*` and `*.tmp` after an interrupted snapshot | Disk leak | Deleted at the start | Test |
| Triggers snapshots by entries only | 2,048 checkpoints of 1.5 MiB are 3 GiB of log | Also after 64 MiB | Test |
| Never syncs a directory, or a snapshot that it received | A new segment, the term file or a snapshot can vanish in a power loss, on a file system that does not order them | `RatisFiles` syncs them. See [K12](bugs/masters/K12-received-snapshot-synced-late.md) | Test |
| `AtomicFileOutputStream.close` renames after a failed write | On a full disk, a partial first snapshot becomes the latest | Aborted | Read |
| Ignores a later term in the replies to a restarted appender | That follower refuses entries until the next election | The leader resigns | Read |
| Retries the same request without limit | A 5 MiB append never passes a 3 s timeout below 14 Mbit/s | The timeout grows with the size | Read |
| Warns for every tenth failed append | Two entries a second while a follower is down | One warning, and one line when it answers again | Seen |

A leader that steps down holds the server's lock while it waits for its appenders, and an appender that has
just seen the later term waits for that lock. Ratis gives up after 5 s, during which that master answers no append.
It was first left unfixed as rare. When leaders were paused in turn, it delayed one of eight elections from 1.3 to 3.2 s, because the blocked
master's vote was needed. The transport now requests the step-down itself, and ends the appender before it asks for the lock.

## The vote gate in a group of five

With one master dead, a restarted one waited for its report forever, so a second restart ended the quorum.

| Rule | Model check, five members and two terms |
|---|---|
| Open with any three reports | Violation. For example, the missing member may be a leader that still counts a forgotten replica. |
| Open with three reports, one from the leader of the highest term | Violation. The missing member may be a candidate that holds a forgotten vote in a term that no other member knows. |
| The same, and a candidate counts a vote only after two members have stored its term | No violation. Chosen; it adds one round trip to an election in a group of five. |

The model sorts the members that do not restart, which makes five members feasible: about 23 s on a busy machine. Three terms were not explored.

A replacement master that started before its predecessor was removed kept the first reports, whose membership named the dead master. The gate now repeats all queries until it opens.

## A disk that stalls on all masters

The append in flight was the leader's only heartbeat. If the disks of a majority of the followers stalled for 1.3 s, as disks on one
storage system do together, the leader resigned and the followers campaigned, although every vote waits for the same disks. It showed as
a failure of `ReplicatedLogTest` on a busy machine, and was reproduced by delaying each `fsync` in 2.5 of every 7 s.

A leader whose call is unanswered now asks the follower every 200 ms whether it is writing, and neither counts that time as silence, for up to
10 s. A heartbeat beside the append was not tried, because Ratis queues a follower's appends behind each other. Leadership is still
confirmed only by a committed entry.

The guess that disk stalls explained all such failures was wrong: they recurred while no `fsync` took 0.5 s. With 40% of the CPU time stolen by the host, the logs showed two more faults.

- Ratis uses the short timeout after a start, 30 to 150 ms, also as the time that it waits for votes. Groups needed up to 20 rounds for their first leader, and voters
  campaigned against the leader that they had just elected. With slower votes no leader was elected. The short timeout now ends with the first vote; a split
  first vote costs about 1 s more. With a one-way delay of 400 ms, the whole random range of the timeout, the group still elected nobody in 60 s.
- For an append without a previous entry, Ratis commits one index too many. A member that had led term 1 for a moment committed its own entry 0 on the next
  leader's heartbeat, and then refused that leader's entries forever. `RatisMember` now limits the commit index.

## Slow votes on an idle machine

That fix ended the short timeout when the first reply arrived. Ratis interrupts its vote requests at the timeout, so with votes slower than 150 ms no reply
arrived. The test, with a delay of 160 ms, passed only if a busy machine postponed an interrupt by 10 ms. The timeout now ends before the first request.
The guess that stale requests queue behind each other was wrong: no group got beyond the pre-vote, which writes nothing.

| Delay of a vote request | Groups without a leader after 15 s, before | Time to the first leader now |
|---|---|---|
| 0 | 0 of 8 | 0.12-0.17 s |
| 160 ms | 6 of 8 | 0.42-0.50 s |
| 250 ms | 8 of 8 | 0.62-0.67 s |
| 800 ms | Not measured | 1.7-1.8 s |

A harder case makes all members candidates first, with three or five members, all or a bare majority running, and delays of 0 to 800 ms. All 90 groups
had a leader within two terms and 6.2 s. With 160 ms and a random delay of every `fsync`, all 20 groups were ready within 5.7 s at a mean of 0.3 s, and within 15 s at 0.8 s.
At 1.5 s, which exceeds the election timeout, 6 of 20 were. Ratis reads that timeout once; [L19](bugs/masters/L19-slow-votes-elect-nobody.md) makes it grow.

Rejected: a candidate withdraws if it grants a pre-vote to a lower id during its own. 16 of the 90 groups then needed a second term, against 18.

## Repeated runs of the log's tests

Four JVMs shared four cores, and two of them had a delayed `fsync`.

| Symptom | Cause | Change |
|---|---|---|
| Replacing a leader with a hung disk took 40 s instead of 23 s, in 6 of 15 runs | It won the next election | It does not campaign for 5 s |
| No leader after the first fault | A follower knew the leader but had no entry yet, and Ratis ignores the votes of empty logs | [L21](bugs/masters/L21-empty-log-has-no-vote.md) |
| A member refused its log | After a second election, the log had a closed segment, which a snapshot purged. The test deleted that snapshot. | One test takes no snapshot, and another expects that refusal |
| An append fails, or a joining member stops | The overloaded JVM stalled for about an election timeout; one collection took 1.1 s | [L20](bugs/masters/L20-joining-master-stops.md) for the joining member. An append still fails when its leader resigns. |

## Detailed rules of elections and snapshots

A node has one port for all connections from other nodes (`dev.keelson.protocol.transport`). Both sides prove the node
token with an HMAC over two nonces, and compare their protocol versions and the cluster id. Without TLS, later frames are
neither encrypted nor authenticated. With TLS, both sides also need a certificate from the cluster's authority; host
names are not checked between nodes. A follower that forwards an HTTP request accepts the leader's certificate if it has the leader's address, or a name
that the follower's own certificate has.

The epoch is the leader's Raft term. A record takes effect only in an entry of its own epoch, and the applied records of
an epoch are a prefix of those that its leader appended. A leader whose append fails, or whose event loop throws, resigns.
It confirms its leadership with a quorum before it answers an API request, except for the status and result of a [finished query](../docs/short-queries.md), which cannot change.

| Fault | Detection |
|---|---|
| The leader's process ends | Its connections close and its port refuses; the follower with the most recent log campaigns at once. |
| The leader is silent | After 1.3 s, if a majority reports silence too. Ratis's own timeout of 0.9 to 1.3 s, with a pre-vote, is the fallback. |
| The followers' disks stall | Decisions wait, and no election starts, for up to 10 s. |
| The leader's disk is slow | Each master syncs a small file once a second. The leader resigns once that has taken 200 ms, and five times as long as on a majority of the masters, for 5 s. |
| The leader's disk hangs | It resigns after an append of 15 s, and does not campaign for 5 s. |
| A thread of the leader [stalls](../docs/scheduling.md#stalled-operations) | It resigns after 8 s, and does not campaign for 5 s. |
| Workers reach a follower, and none reaches the leader | It resigns after 15 s, and does not campaign for 5 s. |
| A follower can read the storage, and the leader cannot | Each master reads the storage's id once a second. The leader resigns after 10 to 15 s, and does not campaign for 5 s. |
| The leader loses its quorum | It resigns after 1.3 s and closes its workers' connections. |

A candidate waits 0.9 to 1.3 s for the votes, each of which takes a round trip and one `fsync`. The upper bound doubles with each further term without a leader, up to 10.4 s.
A master that is being added votes, also with an empty log, but does not campaign until its log names it as a member.

**The vote gate.** A started master asks all others for their term and last entry, and refuses everything else until they
have answered. Afterwards it accepts appends only from the highest reported term on, and votes, also for itself, only in
later terms and for logs at least as recent as every reported one. A master is *caught up*, and answers `/ready`, once it has applied
the most recent reported entry and an entry of the current term.

In a group of five, the gate opens without one master's report if the other three are caught up and one of them leads the
highest reported term. The masters can therefore restart in turn while one is dead. For that rule to be safe, a candidate in
such a group asks for each vote twice, and counts only votes given after two other masters have stored its term.

A disk counts as rolled back until its master is ready again. `VoteGateModelTest` explores every state of a model with one
rollback, for three members over three terms and for five members over two terms, and finds a violation when a rule for
votes, appends or missing reports is removed. In a group of five, every acknowledged entry is on three disks, and two masters
that restart together wait for all reports, so two rollbacks at once should lose nothing either. The model does not cover that
case, nor a rollback during a replacement.

A master takes a snapshot after `log.snapshot-interval-entries` entries or 64 MiB, keeps two, and deletes the log before the
latest. A master that cannot write a snapshot stops, and one whose log lacks its snapshot does not start.
