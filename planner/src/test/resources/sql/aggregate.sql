SELECT COUNT(*), COUNT(price), SUM(quantity), SUM(price), SUM(weight), AVG(id), AVG(price), MIN(status), MAX(order_time) FROM orders;
SELECT COUNT(*), SUM(id), MAX(name), COUNT(DISTINCT id) FROM no_rows;
SELECT id, COUNT(*) FROM no_rows GROUP BY id;
SELECT 1 FROM orders HAVING COUNT(*) > 1;
SELECT 1 FROM (SELECT COUNT(*) FROM no_rows) t;
SELECT * FROM (SELECT COUNT(*) FROM orders) t WHERE 1 = 0;
SELECT status, quantity % 2 AS parity, SUM(price * quantity), BOOL_AND(is_urgent), BOOL_OR(is_urgent) FROM orders GROUP BY status, parity;
SELECT customer_id, SUM(price) FROM orders GROUP BY customer_id HAVING customer_id > 3 AND SUM(price) > 1500;
SELECT DISTINCT status, is_urgent FROM orders;
SELECT SUM(small), SUM(large), SUM(exact), MIN(large), MAX(approximate) FROM extremes;
SELECT approximate, COUNT(*) FROM extremes GROUP BY approximate;
SELECT status, COUNT(DISTINCT customer_id), SUM(DISTINCT customer_id), SUM(price), COUNT(*), MIN(id) FROM orders GROUP BY status;
SELECT COUNT(DISTINCT customer_id), COUNT(price), SUM(quantity) FROM orders;
SELECT status, COUNT(DISTINCT status) FROM orders GROUP BY status;
SELECT status, COUNT(DISTINCT customer_id), COUNT(DISTINCT quantity), SUM(weight) FROM orders GROUP BY status;
SELECT COUNT(DISTINCT customer_id), AVG(DISTINCT quantity) FROM orders;
SELECT status, COUNT(*) FILTER (WHERE is_urgent), SUM(DISTINCT quantity) FILTER (WHERE price > 50) FROM orders GROUP BY status;
SELECT status, STDDEV_POP(id), VAR_SAMP(weight), STDDEV(quantity) FROM orders GROUP BY status;
SELECT status, quantity, COUNT(*), GROUPING(status), GROUPING(status, quantity) FROM orders GROUP BY ROLLUP (status, quantity);
SELECT status, is_urgent, COUNT(DISTINCT status), SUM(price) FILTER (WHERE id > 9) FROM orders GROUP BY CUBE (status, is_urgent);
SELECT status, quantity, MAX(quantity) FROM orders GROUP BY GROUPING SETS ((status), (quantity), (status), ()) HAVING status IS NULL;
SELECT id, COUNT(*) FROM no_rows GROUP BY ROLLUP (id);
SELECT n, COUNT(*) FROM (SELECT customer_id, status, COUNT(*) AS n FROM orders GROUP BY 1, 2) t GROUP BY n;
SELECT status, MAX_BY(weight, quantity), MIN_BY(quantity, CAST(-customer_id AS DOUBLE)) FILTER (WHERE is_urgent), MAX_BY(CAST(-price AS DOUBLE), is_urgent) FROM orders GROUP BY status
-- DuckDB:
SELECT status, FIRST(weight ORDER BY quantity DESC, weight) FILTER (WHERE quantity IS NOT NULL), FIRST(quantity ORDER BY -customer_id, quantity) FILTER (WHERE is_urgent AND customer_id IS NOT NULL), FIRST(CAST(-price AS DOUBLE) ORDER BY is_urgent DESC, -price) FILTER (WHERE is_urgent IS NOT NULL) FROM orders GROUP BY status;
-- The sum for each DISTINCT value overflows BIGINT, and the total does not.
SELECT COUNT(DISTINCT factor), SUM(factor * 9000000000000000000) FROM orders, (VALUES (1), (-1)) t(factor);
