# Exporting a result as CSV

The leader encoded every value as a JSON string, and the CLI, which runs without the optimizing compiler, parsed and formatted it again, one page at a time.

5 million rows of 8 columns, 455 MB, on 4 cores of a loaded machine. DuckDB's `COPY` took 1.2 to 2.3 s between the runs.

| Variant | Seconds |
|---|---|
| JSON pages of 1 MiB (one run) | 34 |
| The leader encodes CSV pages of 4 MiB, and the CLI copies their bytes | 4.9 to 6.0 |
| Also four segments at once, and HTTP buffers of 256 KiB in the CLI; not measured separately | 2.8 to 3.8 |

A segment is a run of result files, so a result that one task has written is still encoded by one thread. A later segment is fetched at most 64 MiB ahead, so the gain shrinks with much larger segments.

Encoding on the workers was not built. The format would become a part of the job, and the leader would read more bytes from the storage.

The CLI still takes 3.4 CPU-seconds, 1.5 of them also for `SELECT 1`. The JSON and aligned formats still use JSON pages.
