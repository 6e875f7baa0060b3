# Savepoints, and replays that are proved equal

## Problem

Only a job's last checkpoint existed, and nothing read a stored file before a restore. After one flipped bit in a file of 2 to 5 MB and the replacement of the workers, the job failed, every resume failed in the same way,
and a new job was refused on the table. An older state alone does not help, because the sinks already have the later rows. The job must rebuild exactly the state of the sinks' last commit, without writing anything.

## Three repairs, in the order of their cost

| Repair | Covers | Does not cover |
|---|---|---|
| A worker uploads its local copy again | Every job | A file of which no worker has a whole copy |
| A savepoint supplies the file with the same name | Every job. The files of a merge tree are immutable, and the large ones outlive many savepoints. | A file that is newer than the savepoints |
| A replay from a savepoint or from the empty state | Deterministic jobs over Kafka rows | See "What is left" |

A checkpoint now has the CRC32C of each whole file. Verifying the format's own checksums would have covered the files of earlier releases too, but needs a local copy and a verifier for each of three formats.
Those files are copied unverified, and count as damaged when a task says so.

## What counts as a proof

| Option | Judgment |
|---|---|
| A digest of the state | Rejected by reasoning. An incremental digest needs each overwritten value, and equal states have different bytes, because row lists keep the order of arrival. |
| A digest of each commit's output | Rejected by reasoning. The upserts of a checkpoint depend on where the barriers are, so every barrier would have to be repeated. |
| Equal offsets | Rejected. They miss compaction, a rewritten log, another schema in the registry, and which events were late. |
| Equal plan, joined tables, counts, and checksum of the accepted rows | Built. The checksum is a sum of row hashes after the filter for late events, so it is independent of the order and the parallelism. |

Equal input gives equal state only for the operators that `ReplayRules` lists. A new kind of operator is refused until someone adds it there. Each checkpoint names the earliest checkpoint since which only input has changed the state,
so an edit, a reload or a watermark reset excludes the savepoints before it.

The checksum costs 2 to 4 ns per row of three numbers, and 14 to 16 ns with a further string of 4 to 23 bytes, in a loop on a busy Xeon. The totals job spends about 450 ns on an event. A plan without state computes none.

## Which barriers a replay repeats

An event is late relative to the watermark between two barriers, and that depends on timing. A replay therefore repeats the two barriers around each checkpoint that had dead letters. Between those, it uses the earliest watermark, which accepts
everything that was accepted before, and places one barrier per million events. The source's limit is not the barrier's watermark: it lags by one checkpoint, except in an execution's first. Both are recorded.

Each step of a replay is an ordinary decided checkpoint without commits, which carries the next step. Failovers, restarts, stops and garbage collection therefore needed no second mechanism. The checkpoint also keeps the damaged one with
its files until the last step has been verified. A replay that fails thus loses nothing: after the file is restored from a backup, a resume starts from the damaged checkpoint.

## Where the positions of a commit are stored

| Option | Judgment |
|---|---|
| In each sink's marker | It is atomic with the commit. But it changes three stored formats, a Kafka offset holds only 4 KB, and a replay needs the earlier barriers too. Not built. |
| In the storage, before the publication | It adds a request to the lag, and stops a job that today commits through an outage of the storage. |
| In the storage, beside the publication | Built. It is one PUT per checkpoint with news, and nothing waits for it. The commit's three round trips are unchanged. |

A restore on the same cluster takes its target from the master log, so it needs the records only for late events. A takeover needs the record of the sinks' last commit, and is refused without it.
One segment is rewritten with the last four records and the required older ones, so a job without late events keeps one small object.

## The takeover

Tokens compare only within a cluster, so the new cluster fences each sink with the *original's* cluster id, the Unix time as the epoch, and a reserved attempt number. That needed no change to any sink's protocol, and for Kafka it uses
the original's transactional id, which aborts its open transaction. Relying on the markers alone was rejected, because the Kafka sessions of two clusters do not exclude each other. A permanent epoch was rejected, because nothing could undo it.

- All checks run once before the fence, so a wrong script leaves the original running.
- The fence often lands between two sinks of one publication. The sinks that are behind then get the rows of the last step, and the others do not.
- The original may have decided two checkpoints that it never publishes. A second takeover would mistake the first one's commits for those, because they have the same numbers. The records therefore have the markers' digests, and a claim file admits one cluster.
- Those digests were not enough, because each covers only one commit. The original left two unpublished commits of one equal row each, and the successor committed two such rows and then one. A repeated `--resume URI` matched the original's second record, and appended a row twice. The first takeover now stores the sinks' sequence numbers, and a later one needs the same. A copy of the directory from before the takeover lacks that file, so it still needs a digest that is chained over the commits.

## Results

A job deduplicated Kafka events into PostgreSQL, with one master, at most two workers and local storage. The machine had 32 cores and a load average of 40 to 160, and the build had no AOT cache. All totals were exact.

| Operation, one run each | Seconds |
|---|---|
| A requested savepoint of a million keys, through the REST API | 0.3 |
| The gap between two commits when both workers were replaced and all 108 MB of state files were damaged, with a replay of a million events | 11.2 |
| From `run --resume URI` on a new cluster to its first commit, after all nodes of the original were killed, with the same replay | 14.1 |

The lag was measured at 2,000 events per second and an interval of 2 s, in windows of 15 s, on two clusters at once. A condition on `RAND()` and a long interval switched the commit records and the savepoints off.

| Pair | Version | Lag p50 of the windows, s | Lag p99 of the windows, s |
|---|---|---|---|
| 1 and 2 | With records and a savepoint | 0.41 to 0.52, median 0.44 | 0.67 to 0.98, median 0.73 |
| 1 and 2 | The same build without them | 0.41 to 0.48, median 0.44 | 0.67 to 0.82, median 0.72 |
| 3 | With records and a savepoint | 0.38, 0.49, 0.66 | 0.69, 0.93, 1.16 |
| 3 | The previous release, with its AOT cache | 0.37, 0.37, 0.40 | 0.63, 0.62, 0.70 |

The first two pairs show no cost beyond the first window. The third is worse and unexplained: its builds differ in the cache and in other changes, and it needs a repetition on an idle machine and with S3.

## What went wrong on the way

- The fenced original never ended. The refusal came from the fence and not from the write, so its commit stayed in doubt. `SINK_TAKEN_OVER` now proves that no write can arrive.
- The first version counted the first failure of each incident as a data error, so a second deleted file within ten minutes would have failed the job. It also forgot that failure after a stable period, although a task can read a file much later. Both were found by reading.

## An intact majority without a leader

Only the chart's spread over zones was built. These are arguments, and none was model-checked.

- With three masters, a dead A and a restarted B, the survivor cannot exclude that A and B decided entries without it, and that B's disk was then rolled back. A witness of terms excludes that only if every election waits for the storage, which would stop failovers during an outage.
- A position that an orderly stop writes to the storage must be erased before the master's next vote, whatever disk it starts with. Otherwise a later rollback to the stopped disk is trusted. So no master could start during an outage of the storage.
- The memory of one live peer avoids that. In a group of three, a gate opens only after a report from each peer, so the holder sees every later start and can drop the position. It must accept a position only from the last incarnation that has asked it for a report. This covers an orderly restart, but no crash.

## What is left

1. Replays of Delta tables and directories. A step can be a range of versions, but the target may lie inside a range, and a `HoldOperator` then has state. Changelogs and temporal joins need an argument that their state is independent of the timing.
2. A takeover does not move the rows that a sink rejected in the original's last commit to the dead-letter table. It compares joined tables only after the fence, and needs an equal plan digest, so a savepoint may be refused after a change to the planner.
3. The stored plan and a checkpoint above 750 KB are single objects without a repair.
4. A savepoint copies all files through at most eight publishers, which share two workers. Large state needs server-side copies, or copies from the workers that hold the files. Nothing above 108 MB was timed, nor the lag beside a large savepoint, nor Nexmark with the checksum.
5. A task that downloads a damaged file discards all of its job's copies on that worker, although they could repair other files.
6. A replay opens new connections for each step, so a job with late events in every checkpoint replays slowly.
7. Nobody but the author has tested savepoints. Another cluster has not yet been tried against a Kafka sink in the middle of a transaction, or against sinks in two databases.
8. For the masters: the position of an orderly stop as above, with `RaftModel` extended to two restarts, and then the replacement of a dead master from a standby.
