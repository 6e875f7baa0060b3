-- 100 million payments, 60% of them to merchant 0, and 30 million contracts, 1.5 per merchant and 4 for merchant 0.
CREATE TABLE payment_ids WITH ('connector' = 'range', 'end' = '100000000');
CREATE TABLE contract_ids WITH ('connector' = 'range', 'end' = '30000000');

CREATE TABLE payments WITH ('connector' = 'filesystem', 'path' = '${data}/input/payments', 'format' = 'parquet') AS
SELECT CASE WHEN BITAND(HASH64(id, 1), 1023) < 614 THEN 0
            ELSE HASH64(MOD(BITAND(HASH64(id, 2), 1073741823), 20000000)) END AS merchant_id,
       MOD(BITAND(HASH64(id, 3), 1073741823), 100000) AS payer_id,
       MOD(BITAND(HASH64(id, 4), 1073741823), 50000) AS amount_cents
FROM payment_ids;

CREATE TABLE contracts WITH ('connector' = 'filesystem', 'path' = '${data}/input/contracts', 'format' = 'parquet') AS
SELECT CASE WHEN id < 4 THEN 0 ELSE HASH64(MOD(id, 20000000)) END AS merchant_id,
       MOD(BITAND(HASH64(id, 5), 1073741823), 300) AS acquirer_id,
       MOD(BITAND(HASH64(id, 6), 1073741823), 250) AS fee_basis_points,
       MOD(BITAND(HASH64(id, 7), 1073741823), 20000) AS min_amount_cents
FROM contract_ids;
