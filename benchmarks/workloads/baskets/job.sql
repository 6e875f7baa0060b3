-- Counts the products that are ordered together, and recommends to each buyer the best product not yet bought.
CREATE VIEW items AS
SELECT DISTINCT order_id, product_id FROM order_lines;

CREATE VIEW product_counts AS
SELECT product_id, COUNT(*) AS order_count FROM items GROUP BY product_id;

CREATE VIEW pairs AS
SELECT a.product_id, b.product_id AS other_product_id, COUNT(*) AS order_count
FROM items a JOIN items b ON a.order_id = b.order_id AND a.product_id <> b.product_id
GROUP BY a.product_id, b.product_id
HAVING COUNT(*) >= 3;

CREATE VIEW out_neighbors AS
SELECT product_id, other_product_id, score
FROM (SELECT s.*, ROW_NUMBER() OVER (PARTITION BY product_id ORDER BY score DESC, other_product_id) AS score_rank
      FROM (SELECT p.product_id, p.other_product_id,
                   CAST(FLOOR(CAST(p.order_count AS DOUBLE) * 1000000 / c.order_count) AS BIGINT) AS score
            FROM pairs p JOIN product_counts c ON p.other_product_id = c.product_id) s) t
WHERE score_rank <= 2;

CREATE VIEW purchases AS
SELECT o.buyer_id, l.product_id, SUM(l.quantity) AS quantity
FROM order_lines l JOIN orders o ON l.order_id = o.order_id
GROUP BY o.buyer_id, l.product_id;

CREATE VIEW out_recommendations AS
SELECT buyer_id, product_id, score
FROM (SELECT c.*, ROW_NUMBER() OVER (PARTITION BY buyer_id ORDER BY score DESC, product_id) AS score_rank
      FROM (SELECT p.buyer_id, n.other_product_id AS product_id, CAST(SUM(p.quantity * n.score) AS BIGINT) AS score
            FROM purchases p JOIN out_neighbors n ON p.product_id = n.product_id
            GROUP BY p.buyer_id, n.other_product_id) c
      WHERE NOT EXISTS (SELECT 1 FROM purchases p WHERE p.buyer_id = c.buyer_id AND p.product_id = c.product_id)) t
WHERE score_rank = 1;
