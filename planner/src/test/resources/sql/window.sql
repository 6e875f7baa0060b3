SELECT id, ROW_NUMBER() OVER (PARTITION BY status ORDER BY price, id), RANK() OVER (PARTITION BY status ORDER BY quantity DESC), DENSE_RANK() OVER (ORDER BY quantity) FROM orders;
SELECT id, LAG(price) OVER w, LEAD(status, 2, 'none') OVER w, LAG(price, 1, 0) OVER w, MIN(weight) OVER (PARTITION BY customer_id) FROM orders WINDOW w AS (PARTITION BY customer_id ORDER BY id);
SELECT id, SUM(price) OVER (), COUNT(*) OVER (), AVG(quantity) OVER (PARTITION BY status), SUM(id) OVER (PARTITION BY status ORDER BY quantity) FROM orders;
SELECT id, SUM(quantity) OVER (PARTITION BY id % 3 ORDER BY -id ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING), MAX(price) OVER (ORDER BY id ROWS BETWEEN 3 FOLLOWING AND 5 FOLLOWING) FROM orders;
SELECT id, COUNT(price) OVER (ORDER BY customer_id RANGE BETWEEN 2 PRECEDING AND CURRENT ROW), SUM(id) OVER (ORDER BY order_time RANGE INTERVAL '5' HOUR PRECEDING) FROM orders;
SELECT id, NTILE(4) OVER w, PERCENT_RANK() OVER w, CUME_DIST() OVER w, FIRST_VALUE(price) OVER w, LAST_VALUE(price) OVER w, NTH_VALUE(price, 2) OVER w FROM orders WINDOW w AS (PARTITION BY status ORDER BY id);
SELECT status, SUM(price), SUM(SUM(price)) OVER (), RANK() OVER (ORDER BY COUNT(*) DESC) FROM orders GROUP BY status;
SELECT * FROM (SELECT id, status, ROW_NUMBER() OVER (PARTITION BY status ORDER BY price DESC, id) AS n FROM orders) t WHERE n = 1;
SELECT * FROM (SELECT id, status, ROW_NUMBER() OVER (PARTITION BY status ORDER BY price, id) AS n FROM orders) t WHERE n = 3 AND status <> 'open';
SELECT id FROM (SELECT id, RANK() OVER (PARTITION BY status ORDER BY quantity) AS n FROM orders) t WHERE 8 > n AND id > 50;
SELECT id, n FROM (SELECT id, DENSE_RANK() OVER (ORDER BY customer_id) AS n FROM orders) t WHERE n <= 2;
SELECT id FROM (SELECT id, ROW_NUMBER() OVER (ORDER BY id) AS n FROM orders) t WHERE n < 1;
SELECT id FROM (SELECT id, ROW_NUMBER() OVER (PARTITION BY status ORDER BY id) AS n FROM orders) t;
SELECT id FROM orders QUALIFY ROW_NUMBER() OVER (PARTITION BY customer_id ORDER BY id DESC) = 1;
WITH ranked AS (SELECT id, ROW_NUMBER() OVER (PARTITION BY status ORDER BY id) AS n FROM orders)
SELECT id FROM ranked WHERE n = 1 UNION ALL SELECT id FROM ranked WHERE n > 20;
WITH latest AS (SELECT * FROM orders QUALIFY ROW_NUMBER() OVER (PARTITION BY customer_id, quantity ORDER BY id DESC) = 1)
SELECT id, status, price FROM latest WHERE is_urgent UNION ALL SELECT id, NULL, price FROM latest WHERE quantity > 1;
SELECT customer_id, status, n, SUM(n) OVER (PARTITION BY customer_id, status) FROM (SELECT customer_id, quantity, status, COUNT(*) AS n FROM orders GROUP BY 1, 2, 3) t;
SELECT id, ROW_NUMBER() OVER (ORDER BY id) FROM no_rows;
SELECT id, ROW_NUMBER() OVER (ORDER BY price DESC, id) FROM orders;
SELECT id, RANK() OVER (ORDER BY quantity) FROM orders;
SELECT id, RANK() OVER (PARTITION BY is_urgent ORDER BY quantity DESC) FROM orders;
SELECT is_urgent, SUM(n), COUNT(*) FROM (SELECT is_urgent, ROW_NUMBER() OVER (PARTITION BY is_urgent ORDER BY quantity) AS n FROM orders) t GROUP BY 1;
SELECT id, status, order_time FROM (SELECT *, LAG(id) OVER (PARTITION BY customer_id ORDER BY id) AS previous FROM orders) t WHERE quantity = 2 AND previous > 9;
SELECT o.id, t.n, LAG(o.price) OVER w, SUM(o.quantity) FILTER (WHERE o.is_urgent) OVER w FROM orders o LEFT JOIN (SELECT customer_id, COUNT(*) AS n FROM orders GROUP BY 1) t ON o.customer_id = t.customer_id AND t.n > o.quantity WINDOW w AS (PARTITION BY o.status ORDER BY o.id);
SELECT o.id, RANK() OVER (PARTITION BY o.status ORDER BY t.n), t.customer_id FROM orders o LEFT JOIN (SELECT customer_id, COUNT(*) AS n FROM orders GROUP BY 1) t ON o.quantity = t.customer_id;
