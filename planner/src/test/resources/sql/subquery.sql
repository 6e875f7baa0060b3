SELECT id FROM customers WHERE id IN (SELECT customer_id FROM orders WHERE price > 200);
SELECT id FROM customers WHERE id NOT IN (SELECT customer_id FROM orders);
SELECT id FROM customers WHERE id NOT IN (SELECT customer_id FROM orders WHERE customer_id IS NOT NULL);
SELECT id FROM customers WHERE region_id NOT IN (SELECT id FROM no_rows);
SELECT id, region_id IN (SELECT id FROM regions), region_id NOT IN (SELECT id FROM regions WHERE id < 9) FROM customers;
SELECT id, region_id IN (SELECT quantity FROM orders o WHERE o.customer_id = c.id AND o.id < 60) FROM customers c;
SELECT id FROM customers WHERE (id, region_id) IN (SELECT customer_id, quantity FROM orders);
SELECT id FROM customers WHERE (id, id + 1) NOT IN (SELECT customer_id, quantity FROM orders WHERE customer_id + quantity > 0);
SELECT id FROM customers c WHERE EXISTS (SELECT * FROM orders o WHERE o.customer_id = c.id AND o.price > c.credit);
SELECT id FROM customers c WHERE NOT EXISTS (SELECT 1 FROM orders o WHERE o.customer_id = c.id AND c.region_id = 1);
SELECT id FROM customers c WHERE EXISTS (SELECT 1 FROM regions r WHERE r.id > c.id) OR id = 15;
SELECT id, EXISTS (SELECT 1 FROM no_rows), EXISTS (SELECT 1 FROM regions) FROM customers;
SELECT id FROM customers WHERE NOT EXISTS (SELECT 1 FROM no_rows) AND EXISTS (SELECT MAX(id) FROM no_rows);
SELECT id FROM customers c WHERE EXISTS (SELECT status FROM orders o WHERE o.customer_id = c.id GROUP BY status HAVING COUNT(*) > 2);
SELECT id FROM orders WHERE price > (SELECT AVG(price) FROM orders);
SELECT id, (SELECT COUNT(*) FROM orders o WHERE o.customer_id = c.id), (SELECT SUM(price) + 1 FROM orders o WHERE o.quantity < c.region_id) FROM customers c;
SELECT id FROM customers c WHERE (SELECT COUNT(*) FROM orders o WHERE o.customer_id = c.id) = 0;
SELECT id, (SELECT COUNT(*) FROM regions r WHERE r.id IS NOT DISTINCT FROM c.region_id) FROM customers c;
SELECT id, (SELECT name FROM customers c WHERE c.id = o.customer_id), (SELECT name FROM no_rows) FROM orders o;
SELECT id, (SELECT o.id FROM orders o WHERE o.customer_id = c.id ORDER BY o.id DESC LIMIT 1 OFFSET 1) FROM customers c;
SELECT id, region_id > ANY (SELECT id FROM regions), region_id >= ALL (SELECT quantity FROM orders WHERE id < 11), id <> ALL (SELECT id FROM no_rows) FROM customers;
SELECT id FROM customers c WHERE credit < ALL (SELECT price + 200 FROM orders o WHERE o.customer_id = c.id AND price IS NOT NULL);
SELECT id FROM regions r WHERE EXISTS (
  SELECT 1 FROM customers c WHERE c.region_id = r.id AND EXISTS (SELECT 1 FROM orders o WHERE o.customer_id = c.id AND o.quantity = r.id));
SELECT id, (SELECT COUNT(*) FROM customers c WHERE c.id IN (SELECT customer_id FROM orders o WHERE o.quantity = r.id AND price > 150)) FROM regions r;
SELECT id, (SELECT COUNT(*) FROM (SELECT id FROM regions WHERE id = c.region_id UNION SELECT quantity FROM orders WHERE customer_id = c.id) t) FROM customers c;
SELECT id, (SELECT COUNT(r.name) + COUNT(*) FROM orders o LEFT JOIN regions r ON o.quantity = r.id WHERE o.customer_id = c.id) FROM customers c;
SELECT customer_id, COUNT(*) FROM orders o GROUP BY customer_id HAVING COUNT(*) > (SELECT COUNT(*) * 10 FROM customers c WHERE c.id = o.customer_id);
SELECT status, customer_id, (SELECT MAX(name) FROM customers c WHERE c.id = o.customer_id) FROM orders o GROUP BY status, customer_id;
SELECT o.id FROM orders o JOIN customers c ON o.customer_id = c.id AND o.price > (SELECT AVG(price) FROM orders p WHERE p.customer_id = c.id);
SELECT o.id FROM customers c, orders o WHERE o.customer_id = c.id AND o.price = (SELECT MIN(price) FROM orders p WHERE p.customer_id = c.id AND p.quantity = o.quantity);
SELECT SUM((SELECT COUNT(*) FROM regions r WHERE r.id = c.region_id)) FROM customers c;
SELECT id FROM (SELECT credit, id FROM customers) c WHERE EXISTS (SELECT 1 FROM orders o WHERE o.customer_id = c.id);
SELECT id, (SELECT MAX(n) FROM (SELECT ROW_NUMBER() OVER (ORDER BY o.id) AS n FROM orders o WHERE o.customer_id = c.id) t) FROM customers c;
SELECT c.id, r.id FROM customers c LEFT JOIN regions r ON r.id = c.region_id AND r.id IN (SELECT quantity FROM orders);
SELECT c.id, r.id FROM customers c LEFT JOIN regions r ON r.id = (SELECT MIN(quantity) + 1 FROM orders o WHERE o.customer_id = c.id)
-- DuckDB:
SELECT c.id, r.id FROM (SELECT id, (SELECT MIN(quantity) + 1 FROM orders o WHERE o.customer_id = c.id) AS k FROM customers c) c
LEFT JOIN regions r ON r.id = c.k;
SELECT c.id, r.id FROM customers c LEFT JOIN regions r
  ON c.region_id = (SELECT COUNT(*) % 5 FROM orders o WHERE o.quantity = r.id) AND c.id > (SELECT MIN(id) FROM orders)
-- DuckDB:
SELECT c.id, r.id FROM customers c
LEFT JOIN (SELECT id, (SELECT COUNT(*) % 5 FROM orders o WHERE o.quantity = r.id) AS k FROM regions r) r ON c.region_id = r.k AND c.id > 1;
SELECT c.id, r.id FROM customers c LEFT SEMI JOIN orders o ON o.customer_id = c.id AND o.price > 200 LEFT JOIN regions r ON r.id = c.region_id
-- DuckDB:
SELECT c.id, r.id FROM customers c SEMI JOIN orders o ON o.customer_id = c.id AND o.price > 200 LEFT JOIN regions r ON r.id = c.region_id;
SELECT c.id, r.name FROM regions r RIGHT JOIN customers c ON r.id = c.region_id AND c.id NOT IN (SELECT id * 2 FROM orders)
-- DuckDB:
SELECT c.id, r.name FROM regions r RIGHT JOIN customers c ON r.id = c.region_id AND (c.id % 2 = 1 OR c.id = 0);
SELECT id, CASE WHEN id < 0 THEN (SELECT SUM(10 / quantity) FROM orders) WHEN id % 7 = 3 THEN (SELECT SUM(100 / (quantity + 2)) FROM orders) END FROM customers WHERE id > 2
-- DuckDB:
SELECT id, CASE WHEN id % 7 = 3 THEN (SELECT SUM(100 / (quantity + 2)) FROM orders) END FROM customers WHERE id > 2;
SELECT c.name, r.name FROM customers c FULL JOIN regions r ON r.id = c.region_id AND r.name <> 'north' AND r.id < (SELECT MAX(id) / c.region_id FROM regions)
-- DuckDB:
SELECT c.name, r.name FROM customers c FULL JOIN regions r ON r.id = c.region_id AND r.name <> 'north' AND r.id < 7 / c.region_id;
