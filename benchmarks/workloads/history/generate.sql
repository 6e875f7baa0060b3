-- 20 million changes to up to 5 million articles, and 50 million sales. Low article ids are the most frequent.
CREATE TABLE change_ids WITH ('connector' = 'range', 'end' = '20000000');
CREATE TABLE sale_ids WITH ('connector' = 'range', 'end' = '50000000');

CREATE TABLE changes WITH ('connector' = 'filesystem', 'path' = '${data}/input/changes', 'format' = 'parquet') AS
SELECT MOD(BITAND(HASH64(id, 1), 1073741823), 5000000) AS article_id,
       TIMESTAMPADD(SECOND, id, TIMESTAMP '2026-01-01 00:00:00') AS change_time,
       BITAND(HASH64(id, 2), 31) = 0 AS is_deleted,
       'Supplier ' || CAST(BITAND(HASH64(id, 3), 16383) AS VARCHAR) AS supplier,
       CAST(BITAND(HASH64(id, 4), 65535) * 0.01 AS DECIMAL(9, 2)) AS unit_price
FROM change_ids;

CREATE TABLE sales WITH ('connector' = 'filesystem', 'path' = '${data}/input/sales', 'format' = 'parquet') AS
SELECT CAST(FLOOR(4999999 * POWER(BITAND(HASH64(id, 5), 1073741823) / 1073741824e0, 4)) AS BIGINT) AS article_id,
       TIMESTAMPADD(SECOND, id * 2 / 5, TIMESTAMP '2026-01-01 00:00:00') AS sale_time,
       CAST(BITAND(HASH64(id, 6), 511) AS INTEGER) AS store_id, CAST(1 + BITAND(HASH64(id, 7), 7) AS INTEGER) AS quantity
FROM sale_ids;
