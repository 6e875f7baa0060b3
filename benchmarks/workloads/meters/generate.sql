-- 80 million quarter-hourly register readings of 200,000 meters, 1% of them missing. Low feeder ids have the most meters.
CREATE TABLE reading_ids WITH ('connector' = 'range', 'end' = '80000000');
CREATE TABLE meter_ids WITH ('connector' = 'range', 'end' = '200000');
CREATE TABLE price_ids WITH ('connector' = 'range', 'end' = '384');

CREATE TABLE readings WITH ('connector' = 'filesystem', 'path' = '${data}/input/readings', 'format' = 'parquet') AS
SELECT MOD(id * 7919, 200000) AS meter_id,
       TIMESTAMPADD(MINUTE, 15 * (id / 200000), TIMESTAMP '2026-06-01 00:00:00') AS reading_time,
       (id / 200000) * (256 + BITAND(HASH64(MOD(id, 200000), 1), 1023)) + BITAND(HASH64(id, 2), 255) AS total_watt_hours
FROM reading_ids WHERE MOD(HASH64(id, 3), 100) <> 0;

CREATE TABLE meters WITH ('connector' = 'filesystem', 'path' = '${data}/input/meters', 'format' = 'parquet') AS
SELECT id AS meter_id, CAST(FLOOR(4999 * POWER(BITAND(HASH64(id, 4), 1073741823) / 1073741824e0, 3)) AS INTEGER) AS feeder_id,
       'plan-' || CAST(BITAND(HASH64(id, 5), 15) AS VARCHAR) AS plan_name
FROM meter_ids;

CREATE TABLE prices WITH ('connector' = 'filesystem', 'path' = '${data}/input/prices', 'format' = 'parquet') AS
SELECT 'plan-' || CAST(MOD(id, 16) AS VARCHAR) AS plan_name, id / 16 AS hour_of_day, 100 + BITAND(HASH64(id, 6), 255) AS price
FROM price_ids;
