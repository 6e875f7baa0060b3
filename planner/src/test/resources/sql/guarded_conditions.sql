-- A join or an earlier condition removes the rows for which the last condition fails.
SELECT o.id FROM orders o JOIN regions r ON o.quantity = r.id + 1 WHERE 6 / o.quantity > 2
-- DuckDB:
SELECT o.id FROM orders o JOIN regions r ON o.quantity = r.id + 1 WHERE 6 / NULLIF(o.quantity, 0) > 2;
SELECT o.id, c.id FROM orders o, customers c, regions r
WHERE o.customer_id = c.id AND o.quantity = r.id + 1 AND c.id < 5 AND 6 / o.quantity > 2
-- DuckDB:
SELECT o.id, c.id FROM orders o, customers c, regions r
WHERE o.customer_id = c.id AND o.quantity = r.id + 1 AND c.id < 5 AND 6 / NULLIF(o.quantity, 0) > 2;
SELECT o.id FROM orders o LEFT JOIN regions r ON o.quantity = r.id WHERE r.id IS NULL AND 6 / o.quantity > 0
-- DuckDB:
SELECT id FROM orders WHERE quantity = 3;
SELECT o.id, r.id FROM orders o LEFT JOIN regions r ON o.quantity + 2 = r.id AND LN(r.id) > 0
-- DuckDB:
SELECT o.id, r.id FROM orders o LEFT JOIN regions r ON o.quantity + 2 = r.id AND r.id > 1;
SELECT id FROM (SELECT id, IF(id < 8, CAST(id AS VARCHAR), status) AS code FROM orders) t
WHERE id IN (SELECT id FROM regions) AND CAST(code AS INTEGER) > 1
-- DuckDB:
VALUES (2), (7);
SELECT quantity FROM orders GROUP BY quantity HAVING MAX(quantity) > 0 AND 6 / quantity > 2
-- DuckDB:
VALUES (1), (2);
