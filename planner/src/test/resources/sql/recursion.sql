WITH RECURSIVE t(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t WHERE n < 5) SELECT * FROM t ORDER BY n DESC;
WITH RECURSIVE t(n) AS (SELECT id FROM no_rows UNION ALL SELECT n + 1 FROM t) SELECT COUNT(*) FROM t;
-- A graph with cycles and NULL.
WITH RECURSIVE reached(origin, id) AS (
  SELECT id, id FROM regions UNION SELECT r.origin, o.customer_id FROM reached r JOIN orders o ON o.id % 23 = r.id AND o.id < 60)
SELECT * FROM reached WHERE origin > 0;
WITH RECURSIVE edges AS (SELECT id, id / 3 AS parent FROM orders WHERE is_urgent OR id < 30),
paths(id, depth, path) AS (
  SELECT id, 0, CAST(id AS VARCHAR) FROM edges WHERE parent = 0
  UNION ALL SELECT e.id, depth + 1, path || '/' || e.id FROM paths p, edges e WHERE e.parent = p.id),
totals(n, total) AS (
  SELECT 0, CAST(0 AS BIGINT)
  UNION ALL SELECT n + 1, total + (SELECT COUNT(*) FROM edges WHERE parent = n) FROM totals WHERE n < (SELECT COUNT(*) FROM regions))
SELECT path, total FROM paths JOIN totals ON depth = n JOIN edges USING (id);
WITH RECURSIVE a(x) AS (SELECT 1 UNION ALL SELECT 2), b(x) AS (SELECT 3 UNION SELECT x FROM b) SELECT * FROM a, b;
