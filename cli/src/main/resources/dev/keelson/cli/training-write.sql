-- The first job of the AOT cache's training run: writes Parquet and Delta tables with the common types.
CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '1500000');

CREATE TABLE readings WITH ('connector' = 'filesystem', 'path' = '${directory}/readings', 'format' = 'parquet') AS
SELECT id, ABS(MOD(HASH64(id, 1), 200000)) AS sensor_id, CAST(ABS(MOD(HASH64(id, 2), 500)) AS INTEGER) AS site_id,
       TIMESTAMPADD(SECOND, ABS(MOD(HASH64(id, 3), 900000)), TIMESTAMP '2020-01-01 00:00:00') AS reading_time,
       CASE WHEN MOD(id, 20) > 0 THEN CAST(MOD(HASH64(id, 4), 10000) AS INTEGER) END AS amount,
       MOD(HASH64(id, 5), 100000) / 1e3 AS ratio, CASE MOD(id, 3) WHEN 0 THEN 'low' WHEN 1 THEN 'high' ELSE 'unknown' END AS category,
       TO_HEX(HASH64(id, 6)) AS label
FROM numbers;

CREATE TABLE sites WITH ('connector' = 'delta', 'path' = '${directory}/sites') AS
SELECT CAST(id AS INTEGER) AS site_id, 'Site ' || CAST(id AS VARCHAR) AS site_name, CAST(id * 0.25 AS DECIMAL(8, 2)) AS price
FROM numbers WHERE id < 450;
