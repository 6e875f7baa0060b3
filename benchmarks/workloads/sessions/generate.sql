-- 60 million clicks of up to 2 million visitors in 30 days. Low visitor and page ids are the most frequent.
CREATE TABLE click_ids WITH ('connector' = 'range', 'end' = '60000000');
CREATE TABLE visitor_ids WITH ('connector' = 'range', 'end' = '2000000');
CREATE TABLE page_ids WITH ('connector' = 'range', 'end' = '50000');

CREATE TABLE clicks WITH ('connector' = 'filesystem', 'path' = '${data}/input/clicks', 'format' = 'parquet') AS
SELECT id AS click_id,
       CAST(FLOOR(1999999 * POWER(BITAND(HASH64(MOD(id, 9000000), 1), 1073741823) / 1073741824e0, 3)) AS BIGINT) AS visitor_id,
       CAST(FLOOR(49999 * POWER(BITAND(HASH64(id, 2), 1073741823) / 1073741824e0, 4)) AS INTEGER) AS page_id,
       TIMESTAMPADD(SECOND, MOD(BITAND(HASH64(MOD(id, 9000000), 3), 1073741823), 2592000) + BITAND(HASH64(id, 4), 2047),
                    TIMESTAMP '2026-03-01 00:00:00') AS click_time,
       CASE BITAND(HASH64(id, 5), 15) WHEN 0 THEN 'purchase' WHEN 1 THEN 'cart' WHEN 2 THEN 'cart' WHEN 3 THEN 'search'
            ELSE 'view' END AS click_type
FROM click_ids;

CREATE TABLE visitors WITH ('connector' = 'filesystem', 'path' = '${data}/input/visitors', 'format' = 'parquet') AS
SELECT id AS visitor_id, 'country-' || CAST(BITAND(HASH64(id, 6), 63) AS VARCHAR) AS country,
       'campaign-' || CAST(BITAND(HASH64(id, 7), 255) AS VARCHAR) AS campaign
FROM visitor_ids;

CREATE TABLE pages WITH ('connector' = 'filesystem', 'path' = '${data}/input/pages', 'format' = 'parquet') AS
SELECT CAST(id AS INTEGER) AS page_id, 'category-' || CAST(BITAND(HASH64(id, 8), 127) AS VARCHAR) AS category,
       BITAND(HASH64(id, 9), 16383) AS price_cents
FROM page_ids;
