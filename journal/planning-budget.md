# A budget for planning

**Problem.** A one-line query could exhaust the leader's heap, and the client's retry then did the same to the next leader. Four abandoned slow submissions held
all planning permits. Of 36 scripts written to be expensive, the first release, with a 512 MB master, lost the master on 8 and had not answered after 12 s on 11 (on a busy machine).

| Option | Cost and outcome |
|---|---|
| A child process that plans | It can always be killed. The smallest one tried (64 MB heap, serial collector, C1 only) has 117 MB resident, beside a master of about 280 MB, and would need a larger heap for long listings. Its first plan takes 1.5 to 1.7 s, which each kill would cost the next small job. Pins and read isolation would need calls back to the leader. Not built. |
| Structural limits alone | They give the best messages, but each closes one case. |
| Calcite's cancel flag | It serves Calcite's rule planners, which Keelson does not run. |
| A limit on allocated bytes | The counter includes garbage, so a valid large script and a runaway look alike. |
| Sample the old generation and the thread's counters, and interrupt | Chosen, with structural limits in front of code that does not poll. |

The first polling points were too few. Nested `BETWEEN` and `IN`, a wide `CUBE` and nested `ROW` types still ended the master, and a number of three million digits kept its
thread. Each got a check or a limit. This is the weakness of the design: a library loop that nobody has found can still fill the heap, which is why the next leader refuses the retry.
Calcite's parser is quadratic in the branches of one `CASE`; the client gets its error on time, but the thread runs until that parse ends.

The margin has a price. A `VALUES` list of 100,000 rows just fit a 512 MB master before, and is now refused there.

Medians of 300 small jobs after 100 for warm-up, in three alternating runs on four cores of a busy machine, without AOT caches. The later builds also have a new binder.

| Build | Submission (ms) | Whole job (ms) | Master's resident memory (MB) |
|---|---|---|---|
| f316c2a | 11.6, 11.8, 11.6 | 21.3, 21.6, 21.0 | 287, 298, 285 |
| A new thread per planner (kept) | 12.7, 11.1, 9.6 | 23.4, 20.8, 18.1 | 279, 279, 275 |
| Pooled threads | 11.5, 11.6, 10.8 | 21.7, 22.2, 20.8 | 278, 285, 280 |

A first comparison showed a loss of 1.4 ms per submission, and thread creation was the wrong guess: only the release had had its AOT cache. The pool gained nothing measurable and needed a lock around interrupts.

## A leader that still ran out of heap

`PlanningIsolationTest` failed once under load: a `CUBE` of 12 keys with 1,500 sums ended a 512 MB leader. Sixteen single-master
clusters that repeated the test's scripts at the same time reproduced it.

| Version | Masters that died |
|---|---|
| Before | 2 of 12 |
| All allocation counts above seven eighths of the heap, on the guess that earlier garbage hid the growth | 8 of 48 |
| The planner is interrupted before the error is created, and the client's connection is probed on another thread | 0 of 32 |

The guess was wrong, although the gap that it closes is real. The supervising thread was late: it probed the connection and
built its error while the planner filled the last quarter of the heap. The last two changes were not measured apart.

## Detailed rules

| Resource | Limit |
|---|---|
| Time | `planning.max-cpu-millis` of CPU time, and `planning.timeout-millis` in all |
| Heap | The old generation is over three quarters of the heap, and this planner may hold over an eighth. Above seven eighths, all that it has allocated counts. |
| Size of a stage, a task or a stream plan | 16 MiB. Above 1 MiB, the copies for all workers must also fit in a sixteenth of the master's `--memory`. |

Planning ends about a second after its client closes the connection (on Linux). At most two planners that have used 2 s of CPU
time run at once. Further ones are stopped and start again in turn, and a small script waits for none of them. Once the other planners have together allocated a quarter of the
heap, the larger ones among them are likewise limited to four.

A planner ends when it sees its thread's interrupt, so code that a script can make run long must call
`Cancellation.checkInterrupt()`, or limit its input before it calls a library that does not. That call also pauses a planner that has
allocated 1/32 of the heap since the last check of the heap. As a last defense, the log records
a submission that takes a quarter of the heap, and later leaders refuse a retry with the same request id.
