-- Builds each article's versions from a change log, and values every sale with the version of its time.
CREATE VIEW article_versions AS
SELECT article_id, supplier, unit_price, start_time, end_time
FROM (SELECT article_id, supplier, unit_price, is_deleted, change_time AS start_time,
             LEAD(change_time, 1, TIMESTAMP '2030-01-01 00:00:00') OVER (PARTITION BY article_id ORDER BY change_time) AS end_time
      FROM changes) t
WHERE NOT is_deleted;

CREATE VIEW out_current_articles AS
SELECT article_id, supplier, unit_price FROM article_versions WHERE end_time = TIMESTAMP '2030-01-01 00:00:00';

CREATE VIEW valued_sales AS
SELECT s.article_id, s.store_id, EXTRACT(MONTH FROM s.sale_time) AS sale_month, v.supplier, s.quantity * v.unit_price AS revenue
FROM sales s LEFT JOIN article_versions v
  ON s.article_id = v.article_id AND s.sale_time >= v.start_time AND s.sale_time < v.end_time;

CREATE VIEW out_supplier_revenue AS
SELECT supplier, sale_month, COUNT(DISTINCT article_id) AS article_count, CAST(SUM(revenue) AS DECIMAL(18, 2)) AS revenue
FROM valued_sales
WHERE supplier IS NOT NULL
GROUP BY supplier, sale_month;

CREATE VIEW out_store_gaps AS
SELECT store_id, sale_month, COUNT(*) AS sale_count, COUNT(*) - COUNT(revenue) AS unvalued_count
FROM valued_sales
GROUP BY store_id, sale_month;
