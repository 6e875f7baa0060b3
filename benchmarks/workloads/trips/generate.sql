-- 50 million taxi trips of 500,000 drivers and up to 8 million riders, and 20 million ratings. Low zone and rider ids are the most frequent.
CREATE TABLE trip_ids WITH ('connector' = 'range', 'end' = '50000000');
CREATE TABLE rating_ids WITH ('connector' = 'range', 'end' = '20000000');
CREATE TABLE zone_ids WITH ('connector' = 'range', 'end' = '2000');

CREATE TABLE trips WITH ('connector' = 'filesystem', 'path' = '${data}/input/trips', 'format' = 'parquet') AS
SELECT id AS trip_id, CAST(MOD(BITAND(HASH64(id, 1), 1073741823), 500000) AS INTEGER) AS driver_id,
       CAST(FLOOR(7999999 * POWER(BITAND(HASH64(id, 2), 1073741823) / 1073741824e0, 3)) AS BIGINT) AS rider_id,
       CAST(FLOOR(1999 * POWER(BITAND(HASH64(id, 3), 1073741823) / 1073741824e0, 4)) AS INTEGER) AS pickup_zone_id,
       CAST(FLOOR(1999 * POWER(BITAND(HASH64(id, 4), 1073741823) / 1073741824e0, 3)) AS INTEGER) AS dropoff_zone_id,
       TIMESTAMPADD(SECOND, id / 40, TIMESTAMP '2026-05-01 00:00:00') AS pickup_time,
       TIMESTAMPADD(SECOND, id / 40 + 120 + BITAND(HASH64(id, 5), 2047), TIMESTAMP '2026-05-01 00:00:00') AS dropoff_time,
       CAST((300 + BITAND(HASH64(id, 6), 8191)) * 0.01 AS DECIMAL(8, 2)) AS fare,
       CASE BITAND(HASH64(id, 7), 7) WHEN 0 THEN 'cash' WHEN 1 THEN 'voucher' ELSE 'card' END AS payment_type
FROM trip_ids;

CREATE TABLE ratings WITH ('connector' = 'filesystem', 'path' = '${data}/input/ratings', 'format' = 'parquet') AS
SELECT MOD(id * 7919, 50000000) AS trip_id, CAST(5 - BITAND(BITAND(HASH64(id, 8), HASH64(id, 9)), 3) AS INTEGER) AS star_count
FROM rating_ids;

CREATE TABLE zones WITH ('connector' = 'filesystem', 'path' = '${data}/input/zones', 'format' = 'parquet') AS
SELECT CAST(id AS INTEGER) AS zone_id, 'district-' || CAST(BITAND(HASH64(id, 10), 63) AS VARCHAR) AS district
FROM zone_ids;
