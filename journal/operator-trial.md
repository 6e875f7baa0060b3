# Trying the documentation as a new operator

Everything below was run by a model from the docs, on one shared machine whose load average was 40 to 500.

**Setups.** *Site*: the archive in `/opt/keelson`, each node in its own network namespace with its own host name, TLS from one
`credentials` command, and the `ExecStart` line of the systemd unit run as the user `keelson`. systemd itself did not run:
the unit passed `systemd-analyze verify`, so its restart policy, limits and sandbox options are untested. *Clone*: a clone from a
`file://` URL. *Local*: `cluster start` from the unpacked archive.

| Item | Setup | Result | What got in the way, now fixed |
|---|---|---|---|
| Getting started | Clone | Every block ran as written (1M scans instead of 5M) | |
| Java client, outside Maven project | Clone; `api` installed into a private repository | The function ran | |
| Install, credentials, start | Site | The nightly job ran at 10M scans | No command set the credentials' owner. A master that waited for the others logged nothing. The archive lacked the changelog. |
| TLS and tokens | Site | Each wrong token, host name and authority is named | `http://` for a TLS port gave a parser error after the retries. An empty `KEELSON_CA_FILE` was read as a path. |
| Metrics, health, logs | Site, with curl; no Prometheus server | Served by masters and workers | The documented certificate did not cover the workers. `HEAD /health` was 404. JSON logs had `{}` in place of the values. |
| OpenAPI | Local | `openapi-spec-validator` accepts it; the answers of all GET operations match their schemas | The schemas had no `type`, so a null matched both branches of `oneOf`. |
| Web UI | `WebUiTest`; four screenshots inspected | Readable; markup in data stays text | The recomputation of each fault was only a chart. The new table attributes it by time. |
| Wait causes | Site, local | A paused worker, a stopped database and other jobs are named. The recovery budget and a late barrier were not provoked. | Waiting for other jobs had no cause. |
| Join during a job, drain | Site | The new worker took tasks. The drain took 8 s and added no recomputation; the tables equal those of a plain run. | A drained worker that stopped was `LOST` for ever. |
| Replace a master during a job | Site | The job succeeded, and its log survived three leader changes | The first attempt timed out on the overloaded machine, and showed overlapping appends ([raft.md](raft.md)); a later one succeeded. |
| Rolling restart in the night run | Local, 20M scans in 12,000 partitions | Three masters and three workers restarted within one batch job, beside 303,157 events/s and 48 small jobs. Nothing was recomputed, the tables equal DuckDB's, and the totals of 73 million events are exact. The last worker's drain and restart took about 80 s. In two shorter runs the batch ended before the last restart. | In an earlier run, `cluster restart` from a shell without the password variable failed the stream job. It is now refused. |
| Versions | Local, against d1b0c70 | An old worker and an old master are refused by name. A running stream job survived the upgrade. | The error for a later log format advised deleting the log. A refused node wrote three warnings a second. |
| Weights | Local | Weights 1 and 3 got 19.6 and 59.6 task-seconds | |
| Admission | Local | Status 429 | Large plans exhausted the leader's heap ([leader.md](leader.md#admission-by-size)). |
| Limits | Site | 50,000 parentheses, 7 MB and 12 MB scripts and 20,000 unions are refused in 2 to 4 s, with the command's start | `1+1+...` with 200,000 terms took 62 s in Calcite's parser. |
| Fuzzing | Tests | 20,000 mutated scripts gave no internal error | The script parser and the shell's statement splitter had no fuzz test. |
| Shell, help, completion | Site, on a pseudo-terminal; bash only | History, continuation lines and Ctrl-C at the prompt work. There is no `SHOW TABLES` or `DESCRIBE`. | `keelson` alone printed no usage. `job list` did not say what a job writes. |
| Cancel a stream whose sink is down | Local | It ended when the database returned, and resumed exactly | The command reported that it could not cancel. |
| Tests as a non-root user | Clone, as `nobody`, without Debian's PostgreSQL | `./keelson test` installed PostgreSQL from conda-forge; `PostgresSinkTest` passed. No other test was run that way. | |
| Updating a checkout | | | The build failed after a protobuf message had been deleted. |
