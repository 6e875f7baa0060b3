# Suspected bugs that no script has confirmed

| Area | Lead | Evidence |
|---|---|---|
| Masters | After a pause of 10 s, a single master gave no status for 150 s, and then refused connections. | Once, without logs. About 490 further pauses did not repeat it. |
| Masters | A new group of three did not become ready. | Once, without logs, on an overloaded machine. See also rollout-9. |
| Helm | `workers.maxCount=0` after scaling fails with a conflict on `.spec.replicas`. The chart of e39a200f drops to one worker after the autoscaler was enabled. | Once each |
| Debezium | A column that is added with a default is not in the required settings. | Reading |
| Debezium | Debezium 3.7.1 can send a `date[]` as null when two snapshots overlap, which would give a wrong row. | `DebeziumTableTest` omits that type for this reason. |
| Stream jobs | If an aggregation's held changes cancel completely and an edit changes its input types, the restore may fail with `INCOMPATIBLE_STATE`. | Reading. In one attempt, the edit was refused because the version was partly read. |
| Workers | The worker of a new cluster did not register within 150 s. | Once, without logs, beside other tests that used the same ports |
| Workers | `LocalExecution.startTasks` catches only `KeelsonException` from the deployment check, so another exception would stall the job. | Reading; markers-1 was such a case. |
| Workers | About 96 Debezium topics with full lists of rejected keys could exceed one worker's report limit of 48 MiB. | Reading |
| Users | After `REFRESH ... FULL` with a token without `iat`, a token that was issued 3 s later and lacked the role did not stop the view. | Once |
