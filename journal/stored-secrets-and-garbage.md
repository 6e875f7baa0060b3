# What the masters store: passwords and files without an owner

## Passwords

A stream job with a literal PostgreSQL password, on a cluster of d1b0c70: `grep` found the password in the log and in both
snapshots of all three masters. A plan above 512 KiB also put it in storage.

| Option | Why not |
|---|---|
| Refuse literal passwords | It breaks Flink's DDL, and needs a list of secret options. A JDBC URL and any Kafka property can hold one. |
| Encrypt each secret option, and resolve it like `${env:NAME}` | The same list, and every worker needs the key. |
| Encrypt every log record and snapshot | Each stream checkpoint, up to 1.5 MiB, would be encrypted and decrypted on its way to the sinks. |
| Encrypt plans, plan steps and the options of sinks (chosen) | Commits, query results and error messages stay readable. |

The replicated state treats plans as opaque bytes, so only a new leader decrypts them. The cost is below the noise of the small-job
figures in [raft.md](raft.md). The digest that detects a reused request id now has the key too; without it, whoever
knows the rest of the script can test guesses of the password.

The key is its own file, because a key derived from `node.token` would make a change of that token lose the running jobs. A
master with another key would fail jobs only after a failover, so each master checks a digest in storage when it starts.

The same job after the change, with a failover, a database outage and a resume: `grep` finds nothing in the cluster's
directory. A stream job that d1b0c70 started continued after the upgrade, and its request id still matched.

## Files without an owner

| Leak | Now |
|---|---|
| JARs were stored once per content, for ever | They are in the job's directory. Sharing them would need a reference count in the log, and a deletion that races with a submission. |
| A submission fails, or its leader does, after it has written files | The orphan scan |
| A worker writes after the last sweep | A sweep when that worker registers again, one when the job leaves the history, then the orphan scan |

Logging the intent before each submission's first write would avoid the listing, but adds an append to every job with a JAR and
does not cover late writes. The scan keeps the rule that only logged garbage is deleted: a deposed leader can list its successor's
jobs, but cannot log them. Two clusters that share a storage directory were harmless before the scan, so job ids now carry a
checksum of the cluster id.

Still not deleted: a file that a paused worker writes for an ended execution of a stream job, more than two minutes later, stays until
that job ends; and staged files in a sink, if the pause outlasts the job's time in the history.

Twelve minutes with `jobs.max-history=20`, a 2 s stream, and 78 rounds of a query with a JAR and a stored result and of a refused script with
a JAR: from the 21st round on, the storage held 4.4 to 4.9 MB. The JARs rose to 15 and 41, and each scan removed them.

The soak under faults found what that run could not: with epochs of about 30 s, no job left the history in 30 minutes (3,801 jobs,
limit 1,000), because each leader restarted the two-minute schedule. The schedule now counts from the logged time.

## Detailed rules of the storage

The first leader logs a random id and writes it to `STORAGE/clusters/CLUSTER_ID/storage-id`. No node uses the storage before it has read that id
there. An outage postpones the check, and delays neither elections nor registrations. A file system is checked before each access, so a mount that
disappears later counts as an outage.

Messages above 512 KiB after compression (32 KiB for a batch commit) go to `STORAGE/log/JOB_ID/` and are logged with their checksum. Plans,
plan steps and the options of sinks are encrypted in either place.

| Record | Garbage |
|---|---|
| A job is finished | Its directory `STORAGE/jobs/JOB_ID/` except its result, or its last checkpoint and the table copies and file lists that a resumed job reads, and its uncommitted files in the sinks. A stream job with unpublished checkpoints keeps its directory. |

A directory is swept at once, 3 s later and two minutes after that, which also removes the late writes of cancelled
attempts. The times count from the log record, so a failover does not restart them. The sweeps repeat when a worker that still ran the job registers again, and once more when the job leaves the
history.

Every five minutes the leader lists `STORAGE/jobs/` and `STORAGE/log/`, and logs the ids that belong to no job as garbage, such
as those of failed submissions. A succeeded query that refers to no file in storage is not swept at all, and this scan covers it too. A job id ends with a checksum over the cluster id, so the scan skips other clusters' files.

Files are compared by their keys below the storage root, and nothing outside that root is deleted. Before it deletes, the leader writes its log's position to
`STORAGE/clusters/CLUSTER_ID/log-positions/`, at most twice a second. A leader whose log lacks a position there, as after a restore, deletes nothing and says so in its log and in each
job's events, until the newer log returns or an operator deletes that directory. A master that starts with a copy of another master's log needs the storage, and adds a position that no log has.
