-- 40 million order lines in 10 million orders. Low product ids are the most frequent.
CREATE TABLE line_ids WITH ('connector' = 'range', 'end' = '40000000');
CREATE TABLE order_ids WITH ('connector' = 'range', 'end' = '10000000');

CREATE TABLE order_lines WITH ('connector' = 'filesystem', 'path' = '${data}/input/order_lines', 'format' = 'parquet') AS
SELECT MOD(BITAND(HASH64(id, 1), 1073741823), 10000000) AS order_id,
       CAST(FLOOR(199999 * POWER(BITAND(HASH64(id, 2), 1073741823) / 1073741824e0, 5)) AS INTEGER) AS product_id,
       CAST(1 + BITAND(HASH64(id, 3), 3) AS INTEGER) AS quantity
FROM line_ids;

CREATE TABLE orders WITH ('connector' = 'filesystem', 'path' = '${data}/input/orders', 'format' = 'parquet') AS
SELECT id AS order_id, CAST(FLOOR(999999 * POWER(BITAND(HASH64(id, 4), 1073741823) / 1073741824e0, 2)) AS BIGINT) AS buyer_id
FROM order_ids;
