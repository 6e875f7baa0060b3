# Files and stores of other programs

The readers had been tested against DuckDB and the Parquet test files. Files from pandas, pyarrow, Spark and JSON exporters showed
three wrong values and several refusals.

| Problem | Options | Choice |
|---|---|---|
| `{"t":12,"T":1700000000000}` gave `t` the value of `T` | Match exactly only, which breaks documented behavior. Decide per file, which makes rows depend on split boundaries. Decide per record. | Per record. A field in another letter case is skipped, and decoded after the record only if the exact name was absent. Such fields are scanned twice; exact ones cost one more comparison. |
| pyarrow 3 wrote wrong DECIMAL bounds | Check only `min <= max`, which wrong bounds can satisfy. List the defective writers. | Both, and byte arrays and unsigned integers also need `column_orders`. |
| Spark's legacy calendar | Refuse, or convert | Dates are converted. A timestamp before 1900 needs the writer's time zone, so it is converted if the footer has one and refused otherwise. |
| A column that only newer files have | Read every footer on the leader: 50,000 took 1 to 2 s on a local disk, and 300,000 on S3 would take minutes. Sample. | 32 files are sampled. A query that reads all columns makes each worker check its own file, so an unsampled column is an error and never a silent omission. |
| `{"data": [...]}` was one row of NULLs | Fail whenever no column matches, which breaks sparse records | Only a file whose single record has none of the table's columns, and has an array of objects, is refused. |
| Object Lock needs `Content-MD5` | Always send it, at the cost of an MD5 pass over every upload. Send it after a refusal. | After the first refusal per bucket. |
| A stalled PUT never ended | The SDK's attempt timeout interrupts the thread, which does not end a socket write on a platform thread. | Writes run on a virtual thread. |

Fourteen inputs written by pandas and pyarrow, or typed in the form that Spark and Hive write, were then read through the CLI. That found the envelope above, Spark's
backslash escapes and Hive's `\u0001`. Timestamps that pandas writes as a count since 1970 stay an error, because the file does not state the unit.

Not tested against the real thing: STS and Object Lock ran against a fake server, the legacy calendar on files with edited footers, and the NFS lookup without an NFS mount.
