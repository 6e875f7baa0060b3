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

## Kubernetes

Each master has its own service. With a headless service, a restarted pod has a new address, which the JVM and the cluster's DNS each cache for up to 30 s, and a restarted master
does not vote until the others have answered it. This is reasoned, not measured: no container ran.

## Wrong guesses

- Jib's default layout has the libraries but not the launcher, which computes the JVM's options from `--memory`. The image therefore holds the archive, and filters Jib's own layers out.
- The test of the inherited cost first waited for a task time of 7 s, which a backup attempt had already reached. The leader then died before it had logged its samples.
