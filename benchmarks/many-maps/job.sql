-- Shuffles every row of the files in ${data} from one map per file to 2,000 reducers.
SET 'batch.scan.max-task-rows' = '1';
SET 'batch.shuffle.partitions' = '2000';
CREATE TABLE events WITH ('connector' = 'filesystem', 'path' = '${data}', 'format' = 'parquet');

SELECT kind, COUNT(*) AS row_count, SUM(event_id) AS id_sum, SUM(amount * event_number) AS weighted_amount
FROM (SELECT e.*, ROW_NUMBER() OVER (PARTITION BY account_id ORDER BY event_id) AS event_number FROM events e) numbered
GROUP BY kind ORDER BY kind;
