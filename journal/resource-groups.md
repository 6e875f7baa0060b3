# Resource groups

## Problem

Beside 150 jobs of weight 1, the nightly job of weight 1,000 was at 3 to 6% after 15 times its duration T. Its share of 87% allows 1.15 T, and a guaranteed half allows 2 T. There were three causes.

| Cause | Change |
|---|---|
| Light jobs used up a worker's allowance of suspended tasks. | A job with a share of a quarter of a slot is exempt. While the allowance is used up, a free slot resumes a task instead of starting one, so the total stays bounded. |
| A slot went to the job that had used the least, and a new job has used nothing. | Each job has a credit of slot time. Among the jobs without a debt, the earliest virtual deadline wins, as in EEVDF. |
| Admission was one queue in the order of submission. | Each group has a queue, in which lighter jobs do not count. |

The first two were measured only together: 1.1 T. The third case, with `jobs.max-running` = 4 and 80 earlier jobs, went from still `QUEUED` after 15 T to 1.3 T. Each is one run on four loaded cores.

## Admission

| Option | Outcome |
|---|---|
| A priority queue with aging | Not built. Its order depends on time, so each admission would need a log record. |
| A job waits only for earlier jobs of its group whose weight has at least as many digits | Chosen. No arrival or end takes an admission back, so a new leader derives it from the log's order, and nothing starves. Up to four times `max-running` can run. |

## Dispatch

The first version gave a group twice its share of the slots as attempts, in round-robin order. In the simulator, a half beside 250 jobs took 2.5 T. Some workers had none of the group's tasks, and each of the others still gave it only half of its time.
A group now gets an attempt on every slot, and a finished task is replaced on the same worker. A half then takes under 2.2 T and a fifth 5.1 T. `ResourceGroupSimulationTest` also passes with `-Dsimulation.workers=1000`.

## Memory

Each started task had an equal share of a worker's memory, so 18 suspended tasks left the important one a twentieth. Shares now follow slot time, with a floor of a quarter, below which light tasks would do little but spill.
The gain of this change alone was not measured.
