# A status that is right during an incident

## Problem

The web UI misled exactly when an operator needed it. Times, skew and progress counted only finished tasks, a fault's cost omitted the tasks that it had interrupted, a failover erased
the faults and the charts, and the page died with its master. It was also rebuilt every second, which lost focus and clicks. None of the options below was timed.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| The time of a running task | The leader's estimate, from the moment at which the task's slot was free. The job's total never falls, because it is a Prometheus counter. | Progress reports from workers: a message per task and heartbeat, and most operators cannot tell their remaining work. |
| The progress of a running task | Its time against the mean of the finished tasks, at most 90%. Before any has finished, at most 50%. | The planner's estimate alone, which cannot know the cost of a user's function. |
| Faults and charts after a failover | One log record for the events of a loop iteration, or for 3 s of samples. The store keeps 30,000 samples. | A file in storage, which the status would wait for during a storage outage. |
| A page at a follower | The follower forwards the page's requests, with the proxy of Trino's protocol. | Requests from the browser to the leader: behind a load balancer it cannot reach that address. |
| The page's master dies | The page learns all masters' URLs, and continues across origins. Tokens are never cookies, so allowing other origins gives them no access. | Links to the other masters, which need a second sign-in. |
| Updates | 40 lines that change only the nodes that differ. | A framework, which needs a build step or outside code in the repository. |

## A trial with Kafka, PostgreSQL, S3 and 600 workers

A temporary test used commit 34f57c30 in headless Chromium, with TLS, three masters and storage in MinIO. It ran once with 3 workers and once with 600 in 20 racks, of which 597 were
`WorkerNode`s in four JVMs, all on four shared cores. Batch jobs copied 777 rows to a Delta table in S3, from there to Kafka, and from there to PostgreSQL. A stream job aggregated a topic into PostgreSQL.
No committed browser test has these conditions.

| Step | 3 workers | 600 workers |
|---|---|---|
| Search, paging and the state filter | Find the one failed job of 203 | The same |
| Input during updates | The scroll position, focus and selection remain | The same |
| A refresh of the overview, 5 times | 26 to 37 ms to fetch and build, 1 ms to update | 27 to 43 ms, and 6 to 17 ms |
| Cancel and stop, with a confirmation | Both work. The stopped job's event count equals PostgreSQL's. | The same |
| The rows of each sink stage | 777 | 777 |
| One blocked task, so no skew | 5.4 s of task time after 5.4 s, and 50% | 5.1 s after 5.2 s, and 50% |
| The cost of a lost worker | 6.3 s | Not checked. The wait for a cost timed out: both attempts stayed assigned, so the 31 killed workers apparently had neither. |
| The page's master, the leader, is killed | The page continues without a sign-in, with all 4 log entries | The same, with all 94 |
| A token in curly quotes, a name of 186 characters, times | "Wrong token", the whole name, a date and a zone | The same |
| A stream's first rate, with a backlog of over 100,000 events | "unknown", then 83.9K, and after 5 s the producer's 19K | "unknown", 40.8K, and after 5 s the producer's 17K |
| The first rate after the failover | 49.4K, and after 5 s the producer's 19K | 9.08K after a restart of the tasks, and after 7 s 16.2K of the producer's 16.6K |

Two faults were fixed. After the failover, a stage whose task had run for 14 s showed a task time of 123 ms; it is now marked as a lower bound, like the job's total. The search field cut off its placeholder.

These remain:

- `ProgressTracker` reports a rate before its window of 5 s is full, so the first rates after a start or a failover measure a short burst.
- While PostgreSQL was down for 12 s, the lag and the wait cause were right, but the rate stayed at 19.3K and the backlog at 0, although the producer continued. The rate changes only when a checkpoint completes.
- A job that fails because PostgreSQL rejects a row shows a progress of 100%.
- A lost worker logs three events, so 31 workers fill 93 of the 100 rows that the event table shows.

## Kubernetes

Each master has its own service. With a headless service, a restarted pod has a new address, which the JVM and the cluster's DNS each cache for up to 30 s, and a restarted master
does not vote until the others have answered it. This is reasoned, not measured: no container ran.

## Wrong guesses

- Jib's default layout has the libraries but not the launcher, which computes the JVM's options from `--memory`. The image therefore holds the archive, and filters Jib's own layers out.
- The test of the inherited cost first waited for a task time of 7 s, which a backup attempt had already reached. The leader then died before it had logged its samples.
