SELECT o.id, c.name FROM orders o JOIN customers c ON o.customer_id = c.id;
SELECT o.id, c.name FROM orders o LEFT JOIN customers c ON o.customer_id = c.id AND c.region_id > 1 AND o.price > 9;
SELECT o.id, c.name FROM orders o RIGHT JOIN customers c ON o.customer_id = c.id AND c.region_id > 1 AND o.price > 9;
SELECT o.id, c.name FROM orders o FULL JOIN customers c ON o.customer_id = c.id AND c.region_id > 1 AND o.price > c.credit;
SELECT o.id, c.id FROM orders o LEFT JOIN customers c ON o.customer_id = c.id WHERE c.id IS NULL;
SELECT o.id, c.id FROM orders o FULL JOIN customers c ON o.customer_id = c.id WHERE c.region_id + 1 > 1;
SELECT o.id, c.id FROM orders o FULL JOIN customers c ON o.customer_id = c.id WHERE COALESCE(o.quantity, 1) = 1;
SELECT o.id, c.id FROM orders o LEFT JOIN customers c ON o.customer_id = c.id WHERE o.customer_id IN (1, 16);
SELECT c.id, COUNT(o.id) FROM customers c LEFT JOIN orders o ON o.customer_id = c.id GROUP BY c.id;
SELECT c.id, COUNT(*) FROM orders o LEFT JOIN customers c ON o.customer_id = c.id GROUP BY c.id;
SELECT o.customer_id, COUNT(*) FROM orders o FULL JOIN customers c ON o.customer_id = c.id GROUP BY o.customer_id;
SELECT c.id, r.name FROM customers c JOIN regions r ON c.region_id IS NOT DISTINCT FROM r.id;
SELECT c.id, r.id FROM customers c, regions r;
SELECT c.id, r.id FROM customers c JOIN regions r ON c.region_id < r.id;
SELECT c.id, r.id FROM customers c LEFT JOIN regions r ON c.region_id < r.id;
SELECT c.id, r.id FROM customers c RIGHT JOIN regions r ON c.region_id < r.id;
SELECT c.id, r.id FROM customers c FULL JOIN regions r ON c.region_id < r.id;
SELECT * FROM customers JOIN regions USING (id);
SELECT * FROM customers FULL JOIN regions USING (id);
SELECT o.id, c.id FROM orders o JOIN customers c ON o.quantity + 1 = c.region_id AND o.price * 2 <> c.credit;
SELECT o.id, c.id FROM orders o JOIN customers c ON o.price = c.credit;
SELECT o.id, r.name FROM orders o, regions r, customers c WHERE o.customer_id = c.id AND c.region_id = r.id AND r.name <> 'west';
SELECT o.id FROM orders o, customers c
WHERE (o.customer_id = c.id AND c.region_id = 1 AND o.quantity = 2) OR (o.customer_id = c.id AND c.region_id = 2 AND o.is_urgent);
SELECT a.id, b.id FROM extremes a JOIN extremes b ON a.approximate = b.approximate;
SELECT a.id, b.id FROM extremes a JOIN extremes b ON a.small = b.large;
SELECT c.id, n.name FROM customers c LEFT JOIN no_rows n ON c.id = n.id;
SELECT c.id FROM no_rows n JOIN customers c ON c.id = n.id;
SELECT o.id, o.price FROM orders o LEFT JOIN (SELECT customer_id, COUNT(*) AS n FROM orders GROUP BY 1) t ON o.customer_id = t.customer_id;
SELECT o.id FROM orders o LEFT JOIN regions r ON o.quantity = r.id;
WITH totals AS (SELECT customer_id, status, SUM(price) AS total FROM orders GROUP BY 1, 2)
SELECT a.customer_id, a.total, b.total FROM totals a JOIN totals b ON a.status = b.status AND a.customer_id = b.customer_id + 1;
WITH totals AS (SELECT customer_id, quantity, SUM(price) AS total FROM orders GROUP BY 1, 2)
SELECT a.total, b.total FROM totals a JOIN totals b ON a.quantity = b.customer_id AND a.customer_id = b.quantity;
SELECT c.id, t.n FROM customers c, LATERAL (SELECT COUNT(*) AS n FROM orders o WHERE o.customer_id = c.id) t;
SELECT c.id, t.id FROM customers c LEFT JOIN LATERAL (SELECT id FROM orders o WHERE o.customer_id = c.id ORDER BY price, id LIMIT 2) t ON TRUE;
SELECT a.is_urgent, COUNT(*), SUM(b.id) FROM orders a JOIN orders b ON a.is_urgent = b.is_urgent GROUP BY 1;
SELECT o.id, r.name FROM orders o LEFT JOIN regions r ON o.quantity / 3 = r.id;
WITH enriched AS (
  SELECT o.id, o.price * 2 AS doubled, o.status, o.price - t.mean AS excess
  FROM orders o LEFT JOIN (SELECT status, MIN(price) AS mean FROM orders GROUP BY 1) t ON o.status = t.status AND o.id > t.mean)
SELECT e.id, e.excess, s.total FROM enriched e JOIN (SELECT status, SUM(doubled) AS total FROM enriched WHERE id > 5 GROUP BY 1) s ON e.status = s.status;
SELECT o.id, r.name FROM orders o, customers c, regions r
WHERE o.customer_id = c.id AND c.region_id = r.id AND o.id IN (SELECT id * 3 FROM customers);
SELECT o.id, c.id FROM orders o FULL JOIN customers c ON o.price + 1 >= c.credit * 2 AND o.price < c.credit * 2 + 3 AND o.id + c.id > 9;
SELECT id FROM customers c WHERE NOT EXISTS (SELECT * FROM regions r WHERE r.id * 2 > c.id - 1 AND LENGTH(r.name) <> c.id);
SELECT a.id, b.id FROM orders a JOIN orders b ON a.order_time BETWEEN b.order_time AND b.order_time + INTERVAL '5' HOUR;
SELECT a.id, b.id FROM orders a FULL JOIN orders b ON a.quantity = b.quantity AND a.weight > b.weight - 0.25 AND a.weight <= b.weight + b.id % 3 * 0.125;
SELECT a.id, COUNT(b.id) FROM orders a LEFT JOIN orders b ON a.is_urgent = b.is_urgent AND b.order_date >= a.order_date GROUP BY 1;
SELECT a.id, SUM(b.id) FROM orders a JOIN orders b ON a.id <= b.id + b.quantity AND b.id <= a.id + a.quantity GROUP BY 1;
SELECT id FROM orders a WHERE NOT EXISTS (SELECT * FROM orders b WHERE b.status = a.status AND b.price < a.price);
SELECT COUNT(*) FROM orders a FULL JOIN orders b ON a.quantity <> 0 AND b.quantity <> 0 AND a.id % a.quantity < b.id % b.quantity;
WITH e AS (SELECT e.* FROM extremes e, regions) SELECT a.id, b.id FROM e a JOIN e b ON a.exact <= b.exact AND a.approximate >= b.approximate;
WITH e AS (SELECT e.* FROM extremes e, regions) SELECT a.id, b.id FROM e a JOIN e b ON a.large <= b.large AND a.exact >= b.exact;
-- A selective inner join moves below a left join unless it reads the padded columns.
SELECT o.id, r.name, c.name FROM orders o LEFT JOIN regions r ON o.quantity = r.id AND o.price > r.id
JOIN customers c ON o.customer_id = c.id AND o.price < c.credit WHERE c.region_id = 1;
SELECT o.id, r.name, n.name, s.name FROM orders o LEFT JOIN regions r ON o.quantity + 1 = r.id LEFT JOIN no_rows n ON r.id = n.id
JOIN regions s ON o.quantity = s.id JOIN customers c ON o.customer_id = c.id WHERE c.region_id = 2;
SELECT o.id, r.name FROM orders o LEFT JOIN regions r ON o.customer_id = r.id
JOIN customers c ON r.id IS NOT DISTINCT FROM c.region_id WHERE c.id IN (1, 6);
-- String expressions move into the smaller input unless they can fail.
SELECT o.id, SUBSTR(r.name, 2, 3), CASE WHEN r.name = 'south' THEN o.price END, r.name IS NULL, r.name < o.status, o.status = ''
FROM orders o JOIN regions r ON o.quantity = r.id;
SELECT o.id, COALESCE(r.name, 'none'), SUBSTRING(r.name FROM 1 FOR 3 - r.id) FROM regions r JOIN orders o ON o.quantity = r.id;
SELECT o.id, c.name FROM orders o LEFT JOIN regions r ON o.quantity = r.id
JOIN customers c ON o.customer_id = c.id WHERE r.name IS NULL AND c.region_id = 1;
SELECT o.id, r.name, c.name FROM orders o LEFT JOIN regions r ON o.quantity = r.id AND o.is_urgent JOIN customers c ON r.id = c.region_id;
SELECT o.id, c.name FROM orders o LEFT JOIN regions r ON o.quantity = r.id JOIN customers c ON COALESCE(r.id, 3) = c.region_id;
