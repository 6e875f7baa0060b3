# The cost per pair of workers: proxies against confinement

## The problem

In a direct exchange among n workers, each sends n requests and serves n. On the test machines a request costs its two ends about 1.1 ms
together, and a byte 17 ns. At 600 workers, the requests of a shuffle therefore take 0.7 s however small it is, and they take longer than its
bytes unless it exceeds 23 GB. Only two of the nightly job's shuffles do.

## The designs

| Design | Requests per worker | Its cost |
|---|---|---|
| Direct | n | |
| Confinement: every stage, large ones too, runs on the k workers that minimize its CPU time, bytes and direct requests | n for its input, k for its output | It idles the other workers, and each reader still asks all n sources. |
| Proxies: a reader asks one worker of each group of √n sources, which fetches a range of partitions for √n readers | 2√n | Each byte is sent twice, and there is a second round trip. |
| Both: k minimizes the time with the cheaper kind of exchange | | |

The leader decides for each exchange from measured costs. Each task's result says how long its fetch took, and how many requests and bytes
its worker handled meanwhile. The first version kept the lowest recent sample, which was half of the typical cost; it now keeps the lower tercile.

A proxy is a cache that pulls. Pushing to fixed intermediate workers was not built, because it would add outputs that lineage has to track. A proxy's
answer keeps its maps apart, so a reader still takes each map exactly once, and asks the sources for what is missing. The root of a broadcast's tree uses
proxies too, so the step from many workers to one and back has no round of n requests.

## Results

The nightly job with 60M scans and 800 partitions, on 240 workers that shared 60 one-core machines. A request then costs 4 to 7 ms and a byte 90 ns.
A temporary switch chose the design for each job, in turn on one cluster. The JVMs kept getting faster. Broadcasts used proxies in all four rows, and the
outputs of these jobs were not verified.

| Seconds from the end of the scan to the end of the last stage | First turn | Second | Third |
|---|---|---|---|
| Direct | 45.3 | 40.0 | 37.9 |
| Confinement | 33.3 | 23.8 | 24.7 |
| Proxies | 22.3 | 17.8 | 17.5 |
| Both | 17.6 | 16.5 | 15.2 |

Confinement alone matches the proxies on nearly empty stages, but doubles the time of the two large shuffles (6.7 against 3.7 s), because it leaves two thirds
of the workers idle for one of them. With proxies, a stage of a few CPU-seconds still gains from running on the fastest 60 to 140 workers.
The commit "Place stages by the measured costs of requests and bytes" confines by the cost of a direct exchange, and "Remove confinement by the cost of a
direct exchange" replaces that with the last row.

On 60 workers with a machine each, proxies cut the fetch of a nearly empty stage from about 65 to 30 ms. The model's roofline is 15 requests and two round trips,
about the same. At 600 workers it predicts 0.08 s instead of 0.7 s, and a gain for shuffles of up to about 30 MB per worker. **The comparison did not run on more than
240 workers or 60 machines.**

With 120 workers, 300M scans and the stream, the night run took 51.3 s, and 58.9 s with the fault schedule. With 240 workers and 60M scans it took 37.9 and 48.5 s.
The digests with and without faults were equal in both.

## What went wrong

The first job on the 240 cold workers took 141 s. Proxies gave up after 1.5 s and expired while they were still fetching, so the readers asked all sources as well, with up
to 372 requests per worker. The leader took the slow fetches for stuck workers and moved up to 643 of 800 tasks. The timeouts are now 3 and 5 s, only a fetched range
expires, and a fetch may take four times its estimate before any task has finished. A later cold job took 107 s, with other changes too.

A moved task can finish on two workers. A reader then drops the second merged answer that has this map, and used to ask all sources again: one stage sent 138 requests
per worker instead of 59. It now asks only the sources of that answer.
