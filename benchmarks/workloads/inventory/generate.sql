-- 70 million stock movements of up to 400,000 products in 64 warehouses, and 6 million stock counts. Low product ids are the most frequent.
CREATE TABLE movement_ids WITH ('connector' = 'range', 'end' = '70000000');
CREATE TABLE count_ids WITH ('connector' = 'range', 'end' = '6000000');
CREATE TABLE product_ids WITH ('connector' = 'range', 'end' = '400000');

CREATE TABLE movements WITH ('connector' = 'filesystem', 'path' = '${data}/input/movements', 'format' = 'parquet') AS
SELECT 'SKU-' || CAST(CAST(FLOOR(399999 * POWER(BITAND(HASH64(id, 1), 1073741823) / 1073741824e0, 6)) AS INTEGER) AS VARCHAR) AS sku,
       CAST(BITAND(BITAND(HASH64(id, 2), HASH64(id, 3)), 63) AS INTEGER) AS warehouse_id,
       TIMESTAMPADD(SECOND, id / 14, TIMESTAMP '2026-04-01 00:00:00') AS movement_time,
       CASE BITAND(HASH64(id, 4), 15) WHEN 0 THEN 'receipt' WHEN 1 THEN 'return' ELSE 'sale' END AS movement_type,
       CAST(1 + BITAND(HASH64(id, 5), CASE BITAND(HASH64(id, 4), 15) WHEN 0 THEN 127 ELSE 7 END) AS INTEGER) AS quantity
FROM movement_ids;

CREATE TABLE stock_counts WITH ('connector' = 'filesystem', 'path' = '${data}/input/stock_counts', 'format' = 'parquet') AS
SELECT 'SKU-' || CAST(id / 64 AS VARCHAR) AS sku, CAST(MOD(id, 64) AS INTEGER) AS warehouse_id, BITAND(HASH64(id, 6), 63) AS quantity
FROM count_ids;

CREATE TABLE products WITH ('connector' = 'filesystem', 'path' = '${data}/input/products', 'format' = 'parquet') AS
SELECT 'SKU-' || CAST(id AS VARCHAR) AS sku, 'category-' || CAST(BITAND(HASH64(id, 7), 255) AS VARCHAR) AS category,
       CAST(BITAND(HASH64(id, 8), 16383) * 0.01 AS DECIMAL(8, 2)) AS unit_cost
FROM product_ids;
