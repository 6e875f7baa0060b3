-- Writes the Galvor input tables as Parquet. 'keelson galvor generate' computes the parameters.
-- Depots and customers are Zipf-like: the top depot has about 9% of the scans. 0.2% of the scans carry the
-- unreadable-label shipment_id 0, 1% are retransmitted, 2% have no weight, and the scans of one shipment are
-- spread over all files.
--
-- ABS(MOD(HASH64(seed, salt, key), n)) is uniform in [0, n). FLOOR(POWER(n + 1, u)) is Zipf-like in [1, n]
-- for a uniform u in [0, 1). Equal salts give equal values, which ties the scans to their shipments.

CREATE TABLE depot_range WITH ('connector' = 'range', 'start' = '1', 'end' = '2001');
CREATE TABLE tariff_range WITH ('connector' = 'range', 'end' = '252');
CREATE TABLE customer_range WITH ('connector' = 'range', 'end' = '${customer_count}');
CREATE TABLE shipment_range WITH ('connector' = 'range', 'end' = '${shipment_count}');
CREATE TABLE scan_range WITH ('connector' = 'range', 'end' = '${scan_count}');

CREATE TABLE depots WITH ('connector' = 'filesystem', 'path' = '${output}/depots', 'format' = 'parquet') AS
SELECT CAST(id AS INTEGER) AS depot_id,
       CASE MOD(id, 8) WHEN 0 THEN 'Malmö' WHEN 1 THEN 'Gdańsk' WHEN 2 THEN 'Porto' WHEN 3 THEN 'Lyon' WHEN 4 THEN 'Köln'
                       WHEN 5 THEN 'Brno' WHEN 6 THEN 'Leeds' ELSE 'Πάτρα' END || ' ' || CAST(id AS VARCHAR) AS depot_name,
       CAST(ABS(MOD(HASH64(seed, 10, id), 12)) AS INTEGER) AS region_id,
       CAST((5 + ABS(MOD(HASH64(seed, 11, id), 40))) * 0.01 AS DECIMAL(6, 2)) AS handling_fee
FROM (SELECT id, CAST('${seed}' AS BIGINT) AS seed FROM depot_range) t;

CREATE TABLE tariffs WITH ('connector' = 'filesystem', 'path' = '${output}/tariffs', 'format' = 'parquet') AS
SELECT service_level, CAST(id / 21 AS INTEGER) AS zone_id, CAST(MOD(id, 21) AS INTEGER) AS weight_band,
       CAST((300 + 45 * (id / 21) + 80 * MOD(id, 21)) * factor * 0.01 AS DECIMAL(8, 2)) AS base_price
FROM tariff_range CROSS JOIN (VALUES ('ECONOMY', 1), ('STANDARD', 2), ('EXPRESS', 4)) s(service_level, factor);

CREATE TABLE customers WITH ('connector' = 'filesystem', 'path' = '${output}/customers', 'format' = 'parquet') AS
SELECT customer_id, 'Customer ' || UPPER(TO_HEX(HASH64(customer_id))) AS customer_name,
       CASE ABS(MOD(HASH64(seed, 20, customer_id), 4)) WHEN 2 THEN 'BUSINESS' WHEN 3 THEN 'CONTRACT' ELSE 'RETAIL' END AS tier,
       CAST(ABS(MOD(HASH64(seed, 21, customer_id), 15)) * 0.01 AS DECIMAL(4, 2)) AS discount_rate
FROM (SELECT id + 1 AS customer_id, CAST('${seed}' AS BIGINT) AS seed FROM customer_range) t;

CREATE TABLE shipments WITH ('connector' = 'filesystem', 'path' = '${output}/shipments', 'format' = 'parquet') AS
SELECT shipment_id,
       CAST(FLOOR(POWER(CAST('${customer_count}' AS DOUBLE) + 1,
                        ABS(MOD(HASH64(seed, 3, shipment_id), 1000000000)) / 1e9)) AS BIGINT) AS customer_id,
       CAST(FLOOR(POWER(2001e0, ABS(MOD(HASH64(seed, 100, shipment_id), 1000000000)) / 1e9)) AS INTEGER) AS origin_depot_id,
       CAST(FLOOR(POWER(2001e0, ABS(MOD(HASH64(seed, 103, shipment_id), 1000000000)) / 1e9)) AS INTEGER) AS destination_depot_id,
       CASE ABS(MOD(HASH64(seed, 4, shipment_id), 4)) WHEN 0 THEN 'ECONOMY' WHEN 3 THEN 'EXPRESS' ELSE 'STANDARD' END AS service_level,
       CAST((99 + CAST(FLOOR(POWER(40001e0, ABS(MOD(HASH64(seed, 2, shipment_id), 1000000000)) / 1e9)) AS BIGINT))
            * (80 + ABS(MOD(HASH64(seed, 5, shipment_id), 25))) / 100 AS INTEGER) AS declared_weight_grams,
       TIMESTAMPADD(SECOND, ABS(MOD(HASH64(seed, 1, shipment_id), 345600)) + 3600 * (44 + ABS(MOD(HASH64(seed, 6, shipment_id), 12))),
                    TIMESTAMP '2027-01-01 00:00:00') AS promised_time
FROM (SELECT id + 1 AS shipment_id, CAST('${seed}' AS BIGINT) AS seed FROM shipment_range) t;

-- stride and scan_count are coprime, so scan_id is a permutation of id. A shipment has 8 scans, one per step.
CREATE VIEW routed_scans AS
SELECT seed, scan_id, 1 + scan_id / 8 AS shipment_id, MOD(scan_id, 8) AS step,
       CASE WHEN MOD(HASH64(seed, 31, scan_id), 100) = 0 THEN 2 ELSE 1 END AS transmission_count
FROM (SELECT MOD(id * CAST('${stride}' AS BIGINT), CAST('${scan_count}' AS BIGINT)) AS scan_id, CAST('${seed}' AS BIGINT) AS seed
      FROM scan_range) t;

-- 3% of the shipments are still in transit after step 4.
CREATE VIEW located_scans AS
SELECT seed, scan_id, shipment_id, step, transmission,
       CAST(FLOOR(POWER(2001e0, ABS(MOD(HASH64(seed, 100 + step / 2, shipment_id), 1000000000)) / 1e9)) AS INTEGER) AS depot_id,
       TIMESTAMPADD(SECOND, ABS(MOD(HASH64(seed, 1, shipment_id), 345600)) + step * 21600 + ABS(MOD(HASH64(seed, 30, scan_id), 21600)),
                    TIMESTAMP '2027-01-01 00:00:00') AS scan_time
FROM routed_scans r
JOIN (VALUES (1, 0), (2, 0), (2, 1)) t(transmission_count, transmission) ON r.transmission_count = t.transmission_count
WHERE step < 5 OR ABS(MOD(HASH64(seed, 7, shipment_id), 100)) >= 3;

CREATE TABLE scans WITH ('connector' = 'filesystem', 'path' = '${output}/scans', 'format' = 'parquet') AS
SELECT scan_id, CASE WHEN MOD(HASH64(seed, 33, scan_id), 500) = 0 THEN 0 ELSE shipment_id END AS shipment_id,
       depot_id, device_id, scan_time,
       TIMESTAMPADD(MICROSECOND, 1000 * (transmission * 60000 + ABS(MOD(HASH64(seed, 34, scan_id), 5000))), scan_time) AS received_time,
       CASE WHEN MOD(HASH64(seed, 35, scan_id), 200) = 0 THEN 'EXCEPTION' WHEN step = 0 THEN 'PICKUP'
            WHEN step = 7 THEN 'DELIVERED' WHEN MOD(step, 2) = 1 THEN 'DEPART' ELSE 'ARRIVE' END AS scan_type,
       CASE WHEN MOD(HASH64(seed, 36, scan_id), 50) <> 0 THEN CAST(
         99 + CAST(FLOOR(POWER(40001e0, ABS(MOD(HASH64(seed, 2, shipment_id), 1000000000)) / 1e9)) AS BIGINT)
         + ABS(MOD(HASH64(seed, 37, device_id), 60)) + ABS(MOD(HASH64(seed, 38, scan_id), 20)) AS INTEGER)
       END AS weight_grams,
       'GV' || LPAD(UPPER(TO_HEX(HASH64(shipment_id))), 16, '0') || LPAD(CAST(MOD(shipment_id, 97) AS VARCHAR), 2, '0') AS barcode,
       36 + ABS(MOD(HASH64(seed, 39, depot_id), 2400)) / 1e2 + ABS(MOD(HASH64(seed, 40, scan_id), 10000)) / 1e6 AS latitude,
       -9 + ABS(MOD(HASH64(seed, 41, depot_id), 3600)) / 1e2 + ABS(MOD(HASH64(seed, 42, scan_id), 10000)) / 1e6 AS longitude
FROM (SELECT l.*, CAST(depot_id * 50 + ABS(MOD(HASH64(seed, 32, scan_id), 50)) AS INTEGER) AS device_id FROM located_scans l) t;
