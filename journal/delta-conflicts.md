# Delta: concurrent writers

## Problem

An overwrite removed the files of the latest version, whichever version its job had read. During `INSERT OVERWRITE t SELECT ... FROM t`, an append
succeeded and its rows were then removed. The same overwrite also reset the marker of every stream job, so replacing last week's partition ended
today's stream. A `RESTORE` by another engine did the opposite: it kept the marker and removed the rows, and the stream went on without them.

## Options

Only the chosen ones were built.

| For a job that reads its own table | Verdict |
|---|---|
| Fail after any concurrent commit | Correct, but beside a stream that commits every 2 s no rewrite would ever succeed |
| Lock the table in the master log | Stops the stream for the length of the job, and does not bind other engines |
| Order the job before concurrent blind appends, and fail on other changes to its partitions | Chosen. It is Delta's default level, WriteSerializable |

Reordering alone is not serializable. Let T read version 0, A append, and U then read A's rows and T's partition and write elsewhere. T precedes A, A
precedes U, and U precedes T. So once T has skipped an append, any later commit that is not a blind append is a conflict.

A job that does not read its table is ordered at its commit. Spark would fail the second of two blind overwrites; we let both succeed, as before, because
that result is serial.

A stream compacts every 16 commits, which would merge rows that T removes with rows that it keeps. The detector follows compactions that keep the
two apart and fails on the others, and the job holds a second pin, for which the stream pauses its compaction.

## An overwrite that empties a partition

`INSERT OVERWRITE t SELECT * FROM t WHERE email <> 'x'` does not write a partition that has only such rows. Removing every partition that was read
and not written looked natural, but pruning is conservative: with `WHERE EXTRACT(MONTH FROM day) = 1` it would erase eleven months. Refusing every
such query would break the common `day IN (SELECT day FROM updates)`. The planner instead marks a scan whose partition columns reach the sink past a filter on
other columns, and the commit fails only if a partition of that scan really got no rows. Our first version missed the result without any rows, which looks like the
verification at submission, and found it only after the decision. An overwrite's writer now reports an empty output.

## RESTORE

Its parameters differ between engines, and may give a time instead of a version. The committer instead XORs the hashes of the files that each later
commit adds or removes. A `RESTORE` is harmless exactly if it returns to a value seen since the stream's last commit. This also accepts the `RESTORE` that undoes a harmful
one, and costs no request while the stream is the only writer. It cannot see versions whose log files have been deleted.
