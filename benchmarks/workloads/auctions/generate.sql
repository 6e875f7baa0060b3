-- 60 million bids in 15 million advertising auctions, and 3 million conversions. Low campaign and site ids are the most frequent.
CREATE TABLE bid_ids WITH ('connector' = 'range', 'end' = '60000000');
CREATE TABLE auction_ids WITH ('connector' = 'range', 'end' = '15000000');
CREATE TABLE conversion_ids WITH ('connector' = 'range', 'end' = '3000000');

CREATE TABLE bids WITH ('connector' = 'filesystem', 'path' = '${data}/input/bids', 'format' = 'parquet') AS
SELECT HASH64(MOD(BITAND(HASH64(id, 1), 1073741823), 15000000)) AS auction_id,
       CAST(FLOOR(19999 * POWER(BITAND(HASH64(id, 2), 1073741823) / 1073741824e0, 6)) AS INTEGER) AS campaign_id,
       BITAND(HASH64(id, 3), 65535) AS bid_micros
FROM bid_ids;

CREATE TABLE auctions WITH ('connector' = 'filesystem', 'path' = '${data}/input/auctions', 'format' = 'parquet') AS
SELECT HASH64(id) AS auction_id, TO_HEX(HASH64(BITAND(HASH64(id, 4), 2097151))) AS device_code,
       'https://site' || CAST(CAST(FLOOR(9999 * POWER(BITAND(HASH64(id, 5), 1073741823) / 1073741824e0, 3)) AS INTEGER) AS VARCHAR)
         || '.example/page/' || CAST(BITAND(HASH64(id, 6), 4095) AS VARCHAR) AS page_url,
       TIMESTAMPADD(SECOND, id / 25, TIMESTAMP '2026-09-01 00:00:00') AS auction_time
FROM auction_ids;

CREATE TABLE conversions WITH ('connector' = 'filesystem', 'path' = '${data}/input/conversions', 'format' = 'parquet') AS
SELECT id AS conversion_id, TO_HEX(HASH64(BITAND(HASH64(id, 7), 2097151))) AS device_code,
       TIMESTAMPADD(SECOND, id / 5, TIMESTAMP '2026-09-01 00:00:00') AS conversion_time, BITAND(HASH64(id, 8), 8191) AS value_cents
FROM conversion_ids;
