# K16: the soak test fails

**Found by** a model's run of the soak test for an hour.

**Symptom.** Workers exceeded `--memory 1024m` by up to 3%, and storage grew.

**Cause.** A worker reserved 160 MiB for the JVM. Native memory tracking showed about 215 MiB: 57 for the AOT cache, 52 for compiled code, 30 for class metadata, 35 for mapped
libraries, and the allocator's free memory. The growth of the storage did not recur in the runs below.

**Fix.** The reserve is 47% of `--memory`, from 128 to 256 MiB, but leaves a heap of 55 MiB. The optimizing compiler needs 512m. The cost is 92 MiB less heap at 1g.

**Runs.** One each, on four shared cores, with exact results.

| Code | Minutes | Faults | Batch runs | Events | Peak of a worker | Failure |
|---|---|---|---|---|---|---|
| b18e07b6 | 40 | 202 | 131 | 123M | 1,025 MiB | That peak |
| d24308c7 | 61 | 298 | 171 | 185M | 946 MiB | The Delta table's files older than 20 minutes: 0, 322, 1,404 and 2,645 by quarter |
| 8852464a | 61 | 301 | 151 | 188M | 943 MiB | None, with the `log.retention` below |
| eeea88c9 | 61 | 325 | 484 | 183M | 955 MiB | None |

A further run ended after 27 minutes at [a bug of the launcher](../clients/launcher-1-starting-node-reported-as-exited.md).

**Test.** `system-tests/soak`. The fix of files-3 keeps a stream's Delta log for a day, because a shorter log can hide another engine's slow commit. No run of an hour can see
such a log expire, so the test's table now sets `log.retention` to the former default of 15 minutes. Its limits are unchanged. An independent model reviewer found it as
strict as before, but it no longer covers the default.
