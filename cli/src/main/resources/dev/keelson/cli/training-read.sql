-- The second job of the AOT cache's training run: scans, shuffles, joins, aggregations, windows and a sort.
CREATE TABLE readings WITH ('connector' = 'filesystem', 'path' = '${directory}/readings', 'format' = 'parquet');
CREATE TABLE sites WITH ('connector' = 'delta', 'path' = '${directory}/sites');

CREATE VIEW ranked AS
SELECT r.*, ROW_NUMBER() OVER (PARTITION BY sensor_id ORDER BY reading_time, id) AS reading_number,
       LAG(amount) OVER (PARTITION BY sensor_id ORDER BY reading_time, id) AS previous_amount,
       SUM(amount) OVER (PARTITION BY sensor_id) AS sensor_amount
FROM readings r;

CREATE VIEW daily AS
SELECT site_id, CAST(reading_time AS DATE) AS reading_date, category, COUNT(*) AS reading_count, AVG(ratio) AS mean_ratio,
       COUNT(DISTINCT sensor_id) AS sensor_count, MAX(amount - COALESCE(previous_amount, 0)) AS max_change
FROM ranked WHERE sensor_amount <> 0 GROUP BY site_id, CAST(reading_time AS DATE), category;

CREATE OR REPLACE TABLE first_readings WITH ('connector' = 'delta', 'path' = '${directory}/first') AS
SELECT id, label, ratio, reading_time, CAST(FLOOR(amount * ratio) AS BIGINT) AS weighted_amount
FROM (SELECT r.*, RANK() OVER (PARTITION BY sensor_id ORDER BY amount DESC) AS amount_rank FROM readings r) t
WHERE amount_rank = 1 OR category = 'low';

CREATE OR REPLACE TABLE site_totals WITH ('connector' = 'delta', 'path' = '${directory}/totals') AS
SELECT s.site_name, SUM(s.price * d.reading_count) AS total_price, MIN(r.reading_time) AS first_time,
       SUM(CASE WHEN r.ratio > d.mean_ratio AND r.reading_number > 1 THEN d.sensor_count ELSE d.max_change END) AS score
FROM ranked r
JOIN daily d ON r.site_id = d.site_id AND CAST(r.reading_time AS DATE) = d.reading_date AND r.category = d.category
LEFT JOIN sites s ON r.site_id = s.site_id
WHERE r.sensor_id IN (SELECT sensor_id FROM readings WHERE amount > 0)
GROUP BY s.site_name ORDER BY score DESC LIMIT 100;
