-- The first job of the AOT cache's training run: writes tables with the common types, encodings and codecs.
CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '${row_count}');

CREATE TABLE readings WITH ('connector' = 'filesystem', 'path' = '${directory}/readings', 'format' = 'parquet',
                            'parquet.compression' = 'snappy') AS
SELECT id, ABS(MOD(HASH64(id, 1), 500000)) AS sensor_id, CAST(ABS(MOD(HASH64(id, 2), 500)) AS INTEGER) AS site_id,
       TIMESTAMPADD(SECOND, ABS(MOD(HASH64(id, 3), 9000000)), TIMESTAMP '2020-01-01 00:00:00') AS reading_time,
       CASE WHEN MOD(HASH64(id, 7), 20) <> 0 THEN CAST(MOD(HASH64(id, 4), 10000) AS INTEGER) END AS amount,
       MOD(HASH64(id, 5), 100000000) / 1e6 AS ratio, CAST(ABS(MOD(HASH64(id, 8), 90000)) * 0.01 AS DECIMAL(12, 2)) AS cost,
       CASE ABS(MOD(HASH64(id, 9), 30)) WHEN 0 THEN 'low' WHEN 1 THEN 'high' ELSE 'unknown' END AS category,
       TO_HEX(HASH64(id, 6)) AS label
FROM numbers;

CREATE TABLE sensors WITH ('connector' = 'delta', 'path' = '${directory}/sensors') AS
SELECT id AS sensor_id, HASH64(id, 1) AS serial_number, CAST(POWER(30000, ABS(MOD(HASH64(id, 2), 1000000)) / 1e6) AS INTEGER) AS owner_id,
       DATE '2015-01-01' + CAST(ABS(MOD(HASH64(id, 3), 1900)) AS INTEGER) AS installation_date, MOD(id, 7) > 0 AS is_active,
       NULLIF('Model ' || CAST(ABS(MOD(HASH64(id, 4), 40)) AS VARCHAR), 'Model 0') AS model,
       'Sensor ' || CAST(id AS VARCHAR) AS sensor_name
FROM numbers WHERE id < 1000000;

CREATE TABLE sites WITH ('connector' = 'delta', 'path' = '${directory}/sites') AS
SELECT CAST(id AS INTEGER) AS site_id, 'Site ' || CAST(id AS VARCHAR) AS site_name, CAST(id * 0.25 AS DECIMAL(8, 2)) AS price
FROM numbers WHERE id < 450;
