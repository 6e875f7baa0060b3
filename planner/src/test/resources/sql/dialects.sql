SELECT status, quantity + 1, COUNT(*), MEAN(id) FROM orders GROUP BY ALL;
SELECT SUM(id) FROM no_rows GROUP BY ALL;
SELECT status, quantity, COUNT(*) FROM orders GROUP BY status, quantity WITH ROLLUP
-- DuckDB:
SELECT status, quantity, COUNT(*) FROM orders GROUP BY ROLLUP (status, quantity);
SELECT o.id FROM orders o SEMI JOIN customers c ON o.customer_id = c.id;
SELECT o.id FROM orders o ANTI JOIN customers c ON o.customer_id = c.id;
SELECT b FROM VALUES (1, 'a'), (2, 'b') AS t(a, b) WHERE a == 2;
SELECT id, part FROM orders LATERAL VIEW EXPLODE(SPLIT(status, 'a')) t AS part WHERE status <> ''
-- DuckDB:
SELECT id, UNNEST(SPLIT(status, 'a')) FROM orders WHERE status <> '';
SELECT id, k, v FROM customers LATERAL VIEW OUTER EXPLODE(IF(id > 3, MAP('a', id), NULL)) AS k, v
-- DuckDB:
SELECT id, IF(id > 3, 'a', NULL), IF(id > 3, id, NULL) FROM customers;
SELECT customer_id, SIZE(COLLECT_LIST(status)), SIZE(COLLECT_SET(status) FILTER (WHERE is_urgent)), PERCENTILE(id, 0.25)
FROM orders GROUP BY customer_id
-- DuckDB:
SELECT customer_id, COUNT(status), COUNT(DISTINCT status) FILTER (WHERE is_urgent), QUANTILE_CONT(id, 0.25)
FROM orders GROUP BY customer_id;
SELECT id, LAST(status, TRUE) OVER (ORDER BY id), SIZE(COLLECT_SET(quantity) OVER (PARTITION BY status)) FROM orders
-- DuckDB:
SELECT id, LAST(status IGNORE NULLS) OVER (ORDER BY id), COUNT(DISTINCT quantity) OVER (PARTITION BY status) FROM orders;
WITH len(div, regexp) AS (SELECT id div, id regexp FROM customers), mean(x) AS (SELECT div FROM len WHERE regexp > 3)
SELECT CASE div WHEN 4 THEN div END, first.a FROM len, mean first(a) WHERE div IN (a);
SELECT id, CAST(order_time AT TIME ZONE 'Europe/Warsaw' AT TIME ZONE 'America/New_York' AS VARCHAR) FROM orders;
SELECT status, MAX(ARRAY[quantity, -id])[2], MIN(ARRAY[status, CAST(id AS VARCHAR)])[2], MAX_BY(id, ARRAY[price, id])
FROM orders GROUP BY ROLLUP (status);
SELECT id, (SELECT MAX(ARRAY[quantity, id])[2] FROM orders WHERE customer_id = c.id) FROM customers c;
SELECT id, (MIN(ARRAY[-quantity, id]) OVER (ORDER BY id ROWS 3 PRECEDING))[2] FROM orders;
SELECT customer_id, STRING_AGG(status, ',' ORDER BY ARRAY[quantity, -id]) FROM orders GROUP BY customer_id;
