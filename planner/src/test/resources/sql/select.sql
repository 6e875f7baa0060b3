SELECT * FROM orders;
SELECT 1, 'a', NULL, 1.50, 2e3, TRUE, DATE '2027-02-03', TIMESTAMP '2027-02-03 04:05:06.123456';
SELECT ID, "status", O.Price FROM Orders o WHERE price > 10 AND status <> 'paid';
SELECT id FROM orders WHERE customer_id IN (1, 2, 3, NULL) OR status IN ('open', '📦');
SELECT id, customer_id NOT IN (1, 2), customer_id NOT IN (1, NULL) FROM orders;
SELECT id FROM orders WHERE price BETWEEN 1 AND 50.5 AND order_date NOT BETWEEN DATE '2027-01-10' AND '2027-02-01';
SELECT id, price * 100, price + quantity, price * price, 1 - price, -price, price / 4, weight * price FROM orders;
SELECT id, id / 7, id % 7, -id % 7, quantity * id FROM orders;
SELECT id, CASE WHEN price > 100 THEN 'UNREADABLE' WHEN price > 0 THEN 'OK' END FROM orders;
SELECT id, CASE status WHEN 'open' THEN 1 WHEN 'paid' THEN 2.5 ELSE quantity END FROM orders;
-- A branch that no row reaches must not fail.
SELECT id, CASE WHEN quantity <> 0 THEN id / quantity END, CASE WHEN id < 0 THEN 1 / 0 END FROM orders;
SELECT COALESCE(customer_id, quantity, -1), NULLIF(status, 'open'), LEAST(id, quantity, 2), GREATEST(price, 3) FROM orders;
SELECT is_urgent IS TRUE, is_urgent IS NOT FALSE, NOT is_urgent, status IS DISTINCT FROM 'open', status IS NULL FROM orders;
SELECT CAST(price AS INTEGER), CAST(id AS VARCHAR), CAST(order_time AS DATE), id::DOUBLE, TRY_CAST(status AS INTEGER) FROM orders;
SELECT CAST(1.5 AS INTEGER), CAST('12.345' AS DECIMAL(38, 2)), CAST('Gdańsk' AS STRING), 'a' = 'a ';
SELECT id FROM orders WHERE order_time < order_date + INTERVAL '1' DAY AND order_time > '2027-01-02 00:00:00';
SELECT id FROM orders WHERE order_date < DATE '2026-12-31' + INTERVAL '1' MONTH;
SELECT * FROM (VALUES (1, 'a', 1.5), (20, 'bcd', 100), (NULL, NULL, NULL)) t(x, y, z);
SELECT * FROM no_rows;
SELECT id FROM orders WHERE 1 = 0;
SELECT id AS value, quantity AS year FROM orders;
SELECT * FROM orders ORDER BY id DESC;
SELECT id, status FROM orders ORDER BY status, price DESC, id;
SELECT id FROM orders ORDER BY weight NULLS FIRST, quantity + id DESC, id LIMIT 17 OFFSET 5;
SELECT id FROM orders ORDER BY 1 OFFSET 190;
SELECT id FROM orders ORDER BY id LIMIT 0;
SELECT COUNT(*) FROM (SELECT * FROM orders LIMIT 7) t;
SELECT * FROM (SELECT id, price FROM orders ORDER BY id LIMIT 20) t WHERE price > 50;
SELECT * FROM extremes ORDER BY approximate DESC, large, id;
WITH paid AS (SELECT * FROM orders WHERE status = 'paid'), totals(c, n) AS (SELECT customer_id, COUNT(*) FROM paid GROUP BY 1)
SELECT id, n FROM paid JOIN totals ON customer_id = c ORDER BY id;
SELECT * FROM (WITH orders AS (SELECT id + 1 AS id FROM orders) SELECT a.id FROM orders a, orders b WHERE a.id = b.id + 1) t;
WITH base AS (SELECT * FROM orders)
SELECT id FROM base WHERE price > 0 AND quantity = 1 UNION ALL SELECT customer_id FROM base WHERE price > 0 AND is_urgent;
SELECT id FROM customers UNION SELECT quantity FROM orders UNION SELECT 1.5;
SELECT status FROM orders UNION ALL SELECT name FROM customers UNION ALL SELECT MAX(name) FROM regions UNION ALL SELECT NULL;
SELECT customer_id, COUNT(*) FROM orders GROUP BY 1 UNION ALL SELECT region_id, id FROM customers;
SELECT customer_id FROM orders INTERSECT SELECT region_id FROM customers;
SELECT customer_id FROM orders INTERSECT ALL SELECT region_id FROM customers;
SELECT customer_id FROM orders EXCEPT SELECT region_id FROM customers EXCEPT SELECT 8;
SELECT quantity, status FROM orders EXCEPT ALL SELECT quantity, status FROM orders WHERE id < 90;
-- An outer LIMIT takes the order of its subquery.
SELECT id FROM (SELECT id, price FROM orders ORDER BY price DESC, id) t WHERE id > 20 LIMIT 3;
WITH t AS (SELECT id FROM orders ORDER BY -id LIMIT 9) SELECT id + 1 FROM t LIMIT 3 OFFSET 1;
-- A condition that can fail stays behind the one that guards it.
SELECT id FROM orders WHERE (quantity > 0 AND 10 / quantity > 3) OR (quantity < 0 AND 10 / quantity > 3);
WITH t AS (SELECT * FROM orders)
SELECT id FROM t WHERE quantity > 0 AND 10 / quantity > 3 UNION ALL SELECT id FROM t WHERE quantity < 0 AND 10 / quantity > 3;
SELECT date, t.timestamp, CAST(time AS DATE) AS date, timestamp::DATE, pi, PI(), count, year
FROM (SELECT order_date AS date, order_time AS timestamp, order_time AS time, 2 AS pi, 3 AS count, 4 AS year FROM orders) t
WHERE date > DATE '2027-02-01' AND CAST(CAST(timestamp AS TIMESTAMP) AS DATE) < date;
SELECT CAST(order_time AS TIMESTAMP(3)), CAST(TIMESTAMP '2027-01-01 00:00:00.9996' AS TIMESTAMP(0)) FROM orders;
SELECT * EXCLUDE (status) FROM orders WHERE (id, quantity) IN ((1, 1), (2, 3));
