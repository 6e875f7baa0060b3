-- 80 million plays of 1 million tracks by up to 4 million accounts, and 12 million invoices. Low track and account ids are the most frequent.
CREATE TABLE play_ids WITH ('connector' = 'range', 'end' = '80000000');
CREATE TABLE track_ids WITH ('connector' = 'range', 'end' = '1000000');
CREATE TABLE invoice_ids WITH ('connector' = 'range', 'end' = '12000000');

CREATE TABLE plays WITH ('connector' = 'filesystem', 'path' = '${data}/input/plays', 'format' = 'parquet') AS
SELECT HASH64(CAST(FLOOR(3999999 * POWER(BITAND(HASH64(id, 1), 1073741823) / 1073741824e0, 2)) AS BIGINT)) AS account_id,
       CAST(FLOOR(POWER(1000000, BITAND(HASH64(id, 2), 1073741823) / 1073741824e0)) - 1 AS INTEGER) AS track_id,
       TIMESTAMPADD(SECOND, id / 11, TIMESTAMP '2026-01-01 00:00:00') AS play_time,
       CAST(BITAND(HASH64(id, 3), 255) AS INTEGER) AS played_seconds
FROM play_ids;

CREATE TABLE tracks WITH ('connector' = 'filesystem', 'path' = '${data}/input/tracks', 'format' = 'parquet') AS
SELECT CAST(id AS INTEGER) AS track_id, 'Artist ' || CAST(BITAND(HASH64(id, 4), 65535) AS VARCHAR) AS artist,
       'genre-' || CAST(BITAND(HASH64(id, 5), 15) AS VARCHAR) AS genre
FROM track_ids;

CREATE TABLE invoices WITH ('connector' = 'filesystem', 'path' = '${data}/input/invoices', 'format' = 'parquet') AS
SELECT HASH64(id / 3) AS account_id, 1 + MOD(id, 3) AS invoice_month, 499 + 500 * BITAND(HASH64(id / 3, 6), 3) AS amount_cents,
       CASE WHEN BITAND(HASH64(id, 7), 15) = 0 THEN 'failed' ELSE 'paid' END AS payment_status
FROM invoice_ids;
