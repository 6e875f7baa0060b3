-- The partial step of these aggregations runs below the joins or the grouping sets.
WITH c AS (SELECT id, name, CAST(credit AS VARCHAR) AS label FROM customers)
SELECT name, label, is_urgent, COUNT(*), SUM(price - 1.5), AVG(weight), MIN(status), VAR_POP(quantity),
  COUNT(quantity) FILTER (WHERE weight > 1)
FROM orders o JOIN c ON o.customer_id = c.id GROUP BY name, label, is_urgent;
WITH r AS (SELECT id, name, UPPER(name) AS label FROM regions)
SELECT name, label, COUNT(*), SUM(price / 2), MAX(order_date) FROM r JOIN orders o ON o.customer_id = r.id GROUP BY name, label;
WITH r AS (SELECT id, name, UPPER(name) AS label FROM regions)
SELECT name, label, customer_id, COUNT(*), SUM(customer_id) FROM orders o LEFT JOIN r ON o.customer_id = r.id GROUP BY 1, 2, 3;
WITH r AS (SELECT id, name, UPPER(name) AS label FROM regions)
SELECT name, label, COUNT(*), SUM(quantity) FROM orders o JOIN r ON o.customer_id IS NOT DISTINCT FROM r.id GROUP BY 1, 2;
WITH r AS (SELECT id, name, UPPER(name) AS label FROM regions)
SELECT DISTINCT name, label, status FROM orders o JOIN r ON o.customer_id = r.id;
WITH r AS (SELECT id, name, UPPER(name) AS label FROM regions)
SELECT name, label, COUNT(*) FROM orders o, r WHERE o.id * 2 <> o.id + o.id GROUP BY 1, 2;
WITH r AS (SELECT id, name, UPPER(name) AS label FROM no_rows)
SELECT name, label, COUNT(*) FROM orders o LEFT JOIN r ON o.customer_id = r.id GROUP BY 1, 2;
WITH r AS (SELECT id, name, UPPER(name) AS label FROM regions), c AS (SELECT id, name, LOWER(name) AS label FROM customers)
SELECT r.name, r.label, c.name, c.label, COUNT(*), AVG(price)
FROM orders o JOIN r ON o.quantity = r.id JOIN c ON o.customer_id = c.id GROUP BY ROLLUP (r.name, r.label, c.name, c.label);
SELECT status, quantity, GROUPING(status, quantity), SUM(quantity), COUNT(*) FILTER (WHERE is_urgent)
FROM orders GROUP BY CUBE (status, quantity);
SELECT id, name, COUNT(*), MAX(name) FROM no_rows GROUP BY ROLLUP (id, name);
-- These must aggregate after the join.
WITH r AS (SELECT id, name, UPPER(name) AS label FROM regions)
SELECT name, label, COUNT(*), SUM(COALESCE(quantity, 1)) FROM orders o RIGHT JOIN r ON o.customer_id = r.id GROUP BY 1, 2;
WITH r AS (SELECT id, name, UPPER(name) AS label FROM regions)
SELECT name, label, SUM(100 / (customer_id - 4)) FROM orders o JOIN r ON o.customer_id = r.id GROUP BY 1, 2;
WITH r AS (SELECT id, name, UPPER(name) AS label FROM regions)
SELECT name, label, MAX(customer_id * 200000000) FROM orders o JOIN r ON o.customer_id = r.id GROUP BY 1, 2;
WITH r AS (SELECT id, name, UPPER(name) AS label FROM regions)
SELECT name, label, SUM(r.id), COUNT(DISTINCT status) FROM orders o JOIN r ON o.customer_id = r.id GROUP BY 1, 2;
-- Only the first DISTINCT is redundant.
SELECT DISTINCT status, n FROM (SELECT status, COUNT(*) AS n FROM orders GROUP BY status) t;
SELECT DISTINCT status FROM (SELECT status, quantity FROM orders GROUP BY status, quantity) t;
SELECT DISTINCT t.quantity FROM (SELECT DISTINCT quantity FROM orders) t RIGHT JOIN regions r ON t.quantity = r.id;
