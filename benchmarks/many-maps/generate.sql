-- Writes 50,000 Parquet files of 2,048 rows to ${data}: one per task, and one task per split of the range.
SET 'batch.scan.max-task-rows' = '1';
CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '3276800000');

CREATE TABLE events WITH ('connector' = 'filesystem', 'path' = '${data}', 'format' = 'parquet') AS
SELECT id AS event_id, ABS(MOD(HASH64(id, 1), 1 + ABS(MOD(HASH64(id, 2), 20000000)))) AS account_id,
       ABS(MOD(HASH64(id, 3), 10000)) AS amount,
       CASE MOD(HASH64(id, 4), 3) WHEN 0 THEN 'view' WHEN 1 THEN 'order' ELSE 'refund' END AS kind
FROM numbers WHERE MOD(id, 32) = 0;
