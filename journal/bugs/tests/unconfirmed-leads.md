# Suspected bugs that no script has confirmed

| Area | Lead | Evidence |
|---|---|---|
| Masters | After a pause of 10 s, a single master gave no status for 150 s, and then refused connections. | Once, without logs. About 490 further pauses did not repeat it. |
| Masters | A new group of three did not become ready. | Once, without logs, on an overloaded machine |
| Helm | `workers.maxCount=0` after scaling fails with a conflict on `.spec.replicas`. The chart of e39a200f drops to one worker after the autoscaler was enabled. | Once each |
| Debezium | A dead-lettered `TRUNCATE` keeps all rows. A column that is added with a default is not in the required settings. | Once; reading |
| Loads | A JSON file that is not UTF-8 becomes dead letters, and its load takes the key. | Once |
| Materialized views | Of 16 views on one worker of 256m, 14 had not caught up 160 s after a kill. | Once; probably lag |
