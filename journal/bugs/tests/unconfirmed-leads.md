# Suspected bugs that no script has confirmed

| Area | Lead | Evidence |
|---|---|---|
| Kafka | With two brokers, a pause of the leader just after the other has rejoined stalls a stream reader. A lower `metadata.recovery.rebootstrap.trigger.ms` may end it. | Two runs stalled for over 70 and 180 s. One run of e39a200f passed. |
| Kafka | A paused bootstrap broker delays queries, twice beyond 120 s. | e39a200f is delayed too. |
| Materialized views | The refusal of workflow-4 advises `--resume`, which a view refuses. | Reading |
