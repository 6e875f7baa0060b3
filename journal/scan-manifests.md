# Planning a scan of a million files

## Problem

A plan had one split per file, and its first step repeated them. Over 375,000 files the nightly job's plan had 104 MiB, and the leader refused every other
plan above 64 KiB. A filter that pruned one sampled row group made the leader read every footer, which exceeded the planning timeout at 160,000 files.
Six concurrent scans of 200,000 files were all refused for memory. Delta scans had manifests, but of at most 16,384 splits, so a task at 40 TB would read 37 million rows.

## The plan

| Option | Verdict |
|---|---|
| One split per group of files, as Delta had | Rejected. 150,000 small groups repeat the manifest's URI, about 30 MB, and the optimizer sums them for each estimate. |
| Enumerate splits while the job runs | Not built. The task count and each task's input must be in the logged step, or a new leader could not reuse map outputs. |
| Cut the concatenated files at byte positions, without stored parts | Not built. Exactly-once would rest on floating-point arithmetic that two releases must repeat alike. |
| One split with numbered parts | Chosen. A task is a range of parts, 12 bytes, and the stage names the manifest once. |

A part has about 250,000 rows, or 1/262,144 of the scan. A task reads one page of 32 parts with one request, and expands it to ordinary splits. Runtime filters, prefetching,
row ids and schema checks therefore needed no change. A scan of up to 8,192 files keeps its splits in the plan, because that request would go to one hot object.

Tasks are sized by the rows before pruning. Sized by the estimate after it, a filter for one day in a thousand would put all matching files into a few tasks.
The row estimate adds one sampled file's share, since the matching files can lie between two samples.

## The listing

A page of S3 has 1,000 keys, so a million files are 1,000 requests in sequence. Splitting the key space at lexicographic midpoints was considered, but each range would read
past its end, and parsing XML is the largest CPU cost. A range is instead split into the keys that share a longer prefix with its last key, and the keys after that prefix.
The server bounds both, so no key arrives twice. Delta logs keep the sequential listing, because a parallel one could see a version without its predecessor.

The listing stays in the heap in zlib chunks, sorted by merging runs. Spooling it to storage would need no heap, but each of three passes would read it again.

## Admission

A batch job beyond the plan budget is logged without its first step, and waits. A planner that exceeds the heap limit beside others runs again alone, and only then is refused.
Charging each planner with its own retained bytes was not possible, because the JVM only counts allocations per thread.

## Results

`ScanPlanningBenchmark` planned a filtered scan of a million files in 21.3, 22.2 and 21.8 s on 4 cores, with a heap of 400 MB and 100 ms per request. A sequential listing alone needs 100 s there; the other changes were not timed separately.
The manifest has 49 MB. The nightly job over 375,000 local files has a plan of 4 MiB, and six concurrent scans of 200,000 files all succeed with a master of 900m.
