# The test with Debezium timed out in its last wait

**Symptom.** In one full test run of b867b87c, at a load average above 100 on 32 cores, `DebeziumTableTest` waited 90 s in vain for the copy to equal PostgreSQL's rows. That run kept neither the copy nor any log,
so its own cause is not proven. The test now prints the differing rows at each poll, and keeps the cluster's directory and the topics if its last comparisons fail.

**Method.** Ten instrumented copies of the test ran on b867b87c, three or four at once on seven busy cores. Seven of them had longer timeouts, and recorded the topics, the job's status and Debezium's log.

| Runs | Variant | Last wait | Result |
|---|---|---|---|
| 3 | The test as it is | Not reached | A wait for a marker timed out, while the job was still committing. Debezium's lag was not recorded. |
| 3 | Longer timeouts | 0.7, 1.9 and 2.5 s | Equal rows |
| 1 | Debezium shares one core with three others for its first restart | 6.5 s | Equal rows |
| 1 | The same, with seed 2 and immediate second and third kills | 52.5 s | Equal rows |
| 1 | The same core, one blocking snapshot, and a restart after 60 s | 52.9 s | Equal rows |
| 1 | The same core, with immediate second and third kills | Ended by an error | Debezium lost its offsets, and both jobs failed at a duplicate key. |

In all six runs with equal rows, a batch job on the topics was equal too. Two causes outside Keelson can give the symptom.

**Debezium's backlog.** A restart took up to 50 s under that load, while the transactions continued. The restarted connector repeats the blocking snapshot, which contains the marker, so the wait for the marker can end before
the backlog is streamed. In the two long waits, Debezium was 93 and 98 s behind at first, and sent 150 to 500 records per second. The job's lag stayed below 0.9 s, a checking query took at most 1.2 s, and the rows were equal within 2 s of Debezium's last records.

**Lost offsets.** A standalone Kafka Connect overwrites its offset file in place, and reads a truncated file as empty. In one run, a kill came just after the start of a flush, and the restart logged `No previous offsets found`, although it had read stored offsets before.
The file was not kept, so the truncation is inferred. Debezium then took another initial snapshot and skipped the log before it, including the deletions. It does the same after a kill that precedes the first stored offset after such a snapshot.
The deleted rows stay in the result, as [the manual](../../../docs/changelogs.md) says of a gap in the log. After the last restart, that would be a difference that never ends.

**Suspects that the code excludes.** Changes with equal positions are ordered by their offsets only if the position ends with `SHARED_POSITION`, which those of PostgreSQL never do. `ChangeMergePolicy` delays a barrier for long only from 100,000 rows, and the copy has at most 42.
A key of `MAX` has one row, so it does not reach the trees of `LargeKeys`.

**What is left.**

- `DebeziumServer.kill` should not destroy the offset file, because the test's comparison is invalid after a gap in the log.
- The marker does not prove that Debezium has streamed its backlog, so the test can still time out on an overloaded machine.
- A second initial snapshot is visible in the topic, as snapshot rows without `FOLLOWS_COMMIT` at a later position. A job could fail there, instead of keeping the deleted rows.
- Kafka Connect has no SLF4J binding in the tests, so it writes no log. The runs above added `slf4j-simple`.
