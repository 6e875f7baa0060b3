-- 30 million transfers among up to 3 million accounts, and a bank's statement that omits or alters 0.2% of them.
CREATE TABLE transfer_ids WITH ('connector' = 'range', 'end' = '30000000');
CREATE TABLE rate_ids WITH ('connector' = 'range', 'end' = '2880');

CREATE VIEW generated_transfers AS
SELECT id AS transfer_id, 'TX-' || CAST(BITAND(HASH64(id, 1), 65535) AS VARCHAR) || '-' || CAST(id AS VARCHAR) AS transfer_code,
       CAST(FLOOR(2999999 * POWER(BITAND(HASH64(id, 2), 1073741823) / 1073741824e0, 2)) AS BIGINT) AS payer_id,
       CAST(FLOOR(2999999 * POWER(BITAND(HASH64(id, 3), 1073741823) / 1073741824e0, 5)) AS BIGINT) AS payee_id,
       TIMESTAMPADD(DAY, id / 333334, DATE '2026-01-01') AS booking_date,
       'C' || CAST(BITAND(BITAND(HASH64(id, 4), HASH64(id, 5)), 31) AS VARCHAR) AS currency,
       CAST(BITAND(HASH64(id, 6), 1048575) * 0.01 AS DECIMAL(12, 2)) AS amount
FROM transfer_ids;

CREATE TABLE transfers WITH ('connector' = 'filesystem', 'path' = '${data}/input/transfers', 'format' = 'parquet') AS
SELECT * FROM generated_transfers WHERE BITAND(HASH64(transfer_id, 7), 1023) <> 0;

CREATE TABLE bank_lines WITH ('connector' = 'filesystem', 'path' = '${data}/input/bank_lines', 'format' = 'parquet') AS
SELECT transfer_code, CAST(CASE WHEN BITAND(HASH64(transfer_id, 7), 1023) = 1 THEN amount + 1 ELSE amount END AS DECIMAL(12, 2)) AS amount
FROM generated_transfers WHERE BITAND(HASH64(transfer_id, 7), 1023) <> 2;

CREATE TABLE rates WITH ('connector' = 'filesystem', 'path' = '${data}/input/rates', 'format' = 'parquet') AS
SELECT 'C' || CAST(MOD(id, 32) AS VARCHAR) AS currency, TIMESTAMPADD(DAY, id / 32, DATE '2026-01-01') AS rate_date,
       CAST((1 + BITAND(HASH64(id, 8), 16383)) * 0.0001 AS DECIMAL(6, 4)) AS rate
FROM rate_ids;
