# PostgreSQL reads on workers, and writes that change nothing else

## Reads

The leader copied each PostgreSQL input while it planned. It held a planning permit and a read lock on the tables of
every job with several sinks, so a view that took 20 s stopped a stream's commits for 20 s, and a copy was limited to 1 GiB.

Two promises constrain the replacement. Every attempt must read the same rows, and a job that reads two outputs of another
job must see both change or neither. The second one means that the snapshot has to be opened at about the time at which
the Delta versions are pinned. Only the last option below was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| The first scan task stages the rows, and put-if-absent chooses one attempt | This was the first plan. The snapshot is opened minutes after the other inputs are pinned, so a stream that writes Delta and PostgreSQL is seen at two checkpoints. |
| The leader exports a snapshot, which tasks import | The snapshot dies with the leader's connection. After a failover the job must fail or read another state. It also holds back vacuum until the last scan. |
| A worker copies before the submission is logged | Chosen. A failure before the log entry only repeats the submission, and afterwards the copy is an ordinary pinned input. The cost is that `--detach` waits for the copy, and that one connection copies a table. |

Opening the snapshot is separate from copying, so isolation has to cover only the former. That alone would still let
slow planning block a stream, so the read lock became optimistic: a publication never waits at first, and a submission that
read two of its tables meanwhile is planned again. Purely optimistic retries starve when planning takes longer than the
checkpoint interval, so a retry may defer the publication for twice the time that the failed attempt took, plus 0.5 s.

`PostgresReadTest` later saw the two sinks of a stream 16 events apart, on an overloaded machine. When two checkpoints were
pending, the commit coordinator blocked reads for the second before its command to unblock them after the first had run. It
now starts the second publication in a later iteration.

## Writes

- Comparing only types would refuse every `timestamp(3)` and `varchar(n)` column, because Keelson's types have no such
  limits. Checking only values would send all of a stream's rows to the dead-letter table for a plain mistake. So
  conversions that lose a part of ordinary values are refused, and the server checks a round trip of each value for the rest.
  PostgreSQL's own length check is not enough: it silently drops trailing spaces, and truncates `name` and `"char"`.
- Foreign keys, rules and inheritance are in the catalog, but a trigger's effect is not. Refusing all triggers would refuse
  audit logs, so a replacement compares `pg_stat_xact_user_tables` before and after its DELETE.
- An error of a multi-row INSERT does not identify the row. The commit is first tried whole, and only then bisected under
  savepoints, so a commit without bad rows pays for one savepoint.
- A job that rewrites a table from its own rows could erase a concurrent insert. Row `xmin` values do not show deletions and do
  not exist in views, so the copy records a checksum of the rows, and the commit compares it under a lock.
- A retry that finds its marker must still write, because a read-only COMMIT does not wait for the synchronous standby. A
  cancelled wait is a second form of that fault: PostgreSQL reports success with a warning.

## Kafka markers that expire

Copying the marker to storage after each commit cannot tell whether the next commit was applied just before a crash. An
intent, written before each transaction commits, can: if the highest intent is n - 1, commit n was not applied. Only if it
is n is the outcome unknown, and then the user decides. Kafka has no record to consult, since transaction state and
usually the records expire after the same seven days. The first version mistook an aborted first commit for that case,
because a new job has no marker either. The committer therefore commits a marker of its own before it sends records.
