-- Computes each day's stock from the movements, finds the shortages, and classifies the products by their share of the sales.
CREATE VIEW daily_movements AS
SELECT sku, warehouse_id, CAST(movement_time AS DATE) AS movement_date,
       SUM(CASE WHEN movement_type = 'sale' THEN -quantity ELSE quantity END) AS net_quantity,
       SUM(CASE WHEN movement_type = 'sale' THEN quantity ELSE 0 END) AS sold_quantity
FROM movements
GROUP BY sku, warehouse_id, CAST(movement_time AS DATE);

CREATE VIEW daily_stock AS
SELECT m.sku, m.warehouse_id, m.movement_date,
       COALESCE(c.quantity, 0) + SUM(m.net_quantity) OVER (PARTITION BY m.sku, m.warehouse_id ORDER BY m.movement_date) AS stock_quantity,
       SUM(m.sold_quantity) OVER (PARTITION BY m.sku, m.warehouse_id ORDER BY m.movement_date ROWS 6 PRECEDING) AS recent_sales
FROM daily_movements m LEFT JOIN stock_counts c ON m.sku = c.sku AND m.warehouse_id = c.warehouse_id;

CREATE VIEW out_shortages AS
SELECT p.category, s.warehouse_id, COUNT(*) AS day_count, MIN(s.movement_date) AS first_date,
       CAST(SUM((s.recent_sales - s.stock_quantity) * p.unit_cost) AS DECIMAL(18, 2)) AS shortage_cost
FROM daily_stock s JOIN products p ON s.sku = p.sku
WHERE s.stock_quantity < s.recent_sales
GROUP BY p.category, s.warehouse_id;

CREATE VIEW out_product_classes AS
SELECT sku, category, CAST(sold_cost AS DECIMAL(18, 2)) AS sold_cost,
       CASE WHEN 5 * SUM(sold_cost) OVER (PARTITION BY category ORDER BY sold_cost DESC, sku) <= 4 * SUM(sold_cost) OVER (PARTITION BY category)
            THEN 'A' ELSE 'B' END AS product_class
FROM (SELECT p.sku, p.category, SUM(m.sold_quantity * p.unit_cost) AS sold_cost
      FROM daily_movements m JOIN products p ON m.sku = p.sku GROUP BY p.sku, p.category) t;
