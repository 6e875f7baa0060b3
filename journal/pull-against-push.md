# Pull against push shuffle

## The problem

On 600 one-core machines the scan was bound by storage for 49 s with idle workers, and the first shuffle then took 44 to
57 s. Sending map output while the scan runs looked like a way to hide most of it.

## The push design

Commit 4ad2321 has it, behind `batch.shuffle.mode` = `push`; commit 7c56b14 reverts it.

- When a stage starts, the leader divides its partitions among the workers and tells each the list.
- A finished map stays on its worker, and each target also gets its range. One message carries all that a pair has pending,
  8 are in flight per sender, and nothing under 32 KiB is sent, so small stages are only pulled.
- The receiver appends to one file per stage. That file is a cache: a reader takes the maps that it has, and pulls the rest by
  index. No promise depends on a push arriving.
- The leader places each reader on its target. A stolen or retried task pulls everything.
- Nondeterministic stages do not push, because the log must choose their outputs first.

Merging on fixed third workers was not built. It writes each byte once more, and a lost merger holds a part of every map.

## Results

One run each on warm clusters of separate one-core machines.

| Case | Pull | Push |
|---|---|---|
| Night run, 60 machines, 600M scans: T | 94.6 s | 94.5 s |
| Its five large shuffle stages | 7.4, 7.2, 2.3, 6.8, 6.8 s | 7.2, 5.4, 6.0, 7.2, 3.7 s |
| Its task-seconds | 3,372 | 3,864 |
| Two shuffles of 50 GB, 300 machines, 1,000 partitions | about 32 s | 33.2 s |

On one loaded machine: 4 workers on 4 cores, 20M scans, 64 partitions, the night run without its stream, alternating. Every run was
verified. Equal runs there differed by up to 1.7x, so only the signs are worth noting.

| Seconds, seeds 1 to 3 | Pull | Push |
|---|---|---|
| Without faults | 14.1, 15.2, 16.0 | 13.9, 12.1, 10.0 |
| With the fault schedule | 18.6, 23.9, 23.8 | 19.3, 26.3, 21.7 |

Push with faults was not run on separate machines, nor push at all on 600.

## Why pull stays

The wrong guess was that the 44 to 57 s were transfer time, which could be overlapped. They were a defect of the fetcher: partial
frames from hundreds of peers exhausted direct memory. Fixing it took the 300-machine job from 68 s to 32 s; see
[scale.md](scale.md). What remains of a shuffle is CPU time on these machines, so pushing moves it into the map tasks
and adds a write and a read of every byte. It also doubles the disk space and the connections, and ties placement to a
choice made before any size is known. No case gains beyond the noise, so there is no switch.
