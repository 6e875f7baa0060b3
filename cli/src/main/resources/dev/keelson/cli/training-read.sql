-- The second job of the AOT cache's training run: each common operator, with each kind of key.
CREATE TABLE readings WITH ('connector' = 'filesystem', 'path' = '${directory}/readings', 'format' = 'parquet');
CREATE TABLE sensors WITH ('connector' = 'delta', 'path' = '${directory}/sensors');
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

-- Deduplication, a join of two large inputs, and arithmetic on each numeric type.
CREATE VIEW enriched AS
SELECT r.sensor_id, r.site_id, r.reading_time, r.amount, r.cost, s.owner_id, s.model, s.serial_number,
       r.cost * (1 - r.cost / 1000) + 2.5 AS net_cost, ABS(r.site_id - s.owner_id) * 3 + r.id AS score,
       CAST(FLOOR(CAST(r.id AS DOUBLE) / (r.site_id + 1)) AS INTEGER) AS bucket, CAST(r.cost * 10 AS BIGINT) AS cost_units,
       GREATEST(LEAST(r.amount, 5000), r.site_id) AS clamped_amount, YEAR(s.installation_date) AS installation_year,
       TIMESTAMPDIFF(MINUTE, CAST(s.installation_date AS TIMESTAMP), r.reading_time) AS age_minutes,
       CASE WHEN r.category = 'high' THEN r.reading_time END AS alarm_time
FROM (SELECT r.*, ROW_NUMBER() OVER (PARTITION BY MOD(HASH64(id), 50000000) ORDER BY reading_time DESC) AS version
      FROM readings r WHERE id < CAST('${row_count}' AS BIGINT)) r
JOIN sensors s ON r.sensor_id = s.sensor_id
WHERE r.version = 1 AND (s.is_active OR r.label LIKE '%a%');

CREATE VIEW sensor_totals AS
SELECT serial_number, owner_id, model, COUNT(*) AS reading_count, COUNT(amount) AS amount_count, COUNT(DISTINCT site_id) AS site_count,
       SUM(cost) AS total_cost, SUM(score) AS total_score, MIN(clamped_amount) AS min_amount, MAX(alarm_time) AS last_alarm_time
FROM enriched GROUP BY serial_number, owner_id, model;

CREATE OR REPLACE TABLE sensor_ranks WITH ('connector' = 'delta', 'path' = '${directory}/ranks') AS
SELECT t.*, s.sensor_name, RANK() OVER (PARTITION BY t.model ORDER BY t.total_score DESC) AS score_rank,
       MAX(t.min_amount) OVER (PARTITION BY t.owner_id) AS owner_amount
FROM sensor_totals t LEFT JOIN sensors s ON t.serial_number = s.serial_number AND t.model = s.model;

CREATE OR REPLACE TABLE model_totals WITH ('connector' = 'delta', 'path' = '${directory}/models') AS
SELECT e.model, e.installation_year, SUM(e.net_cost) AS net_cost, AVG(e.cost) AS mean_cost,
       SUM(CASE WHEN e.age_minutes * p.reading_count >= p.total_minutes THEN e.bucket ELSE e.cost_units END) AS total_units
FROM enriched e
JOIN (SELECT owner_id, site_id, COUNT(*) AS reading_count, SUM(age_minutes) AS total_minutes FROM enriched GROUP BY owner_id, site_id) p
  ON e.owner_id = p.owner_id AND e.site_id = p.site_id
WHERE NOT EXISTS (SELECT 1 FROM sites s WHERE s.site_id = e.site_id AND s.price BETWEEN 10 AND 12)
GROUP BY ROLLUP (e.model, e.installation_year);

-- Chains of operators on one key, strings as keys, and a join with repeated keys and a condition.
CREATE VIEW weekly AS
SELECT sensor_code, site_group, week, SUM(cost) AS cost, MAX(label) AS last_label, COUNT(DISTINCT category) AS category_count
FROM (SELECT 'S-' || CAST(sensor_id / 8 AS VARCHAR) AS sensor_code, MOD(site_id, 3) AS site_group, cost, label, category,
             EXTRACT(WEEK FROM reading_time + INTERVAL '6' HOUR) AS week
      FROM readings WHERE EXTRACT(HOUR FROM reading_time) < 12) r
GROUP BY sensor_code, site_group, week;

CREATE VIEW trends AS
SELECT w.*, SUM(cost) OVER weeks AS total_cost, LEAD(week, 1, 53) OVER weeks AS next_week, LAG(last_label) OVER weeks AS previous_label,
       SUM(category_count) OVER (weeks ROWS 3 PRECEDING) AS recent_count
FROM weekly w
WINDOW weeks AS (PARTITION BY sensor_code, site_group ORDER BY week);

CREATE OR REPLACE TABLE peaks WITH ('connector' = 'delta', 'path' = '${directory}/peaks') AS
SELECT sensor_code, week, suffix
FROM (SELECT t.sensor_code, t.week, LOWER(SPLIT_PART(t.previous_label, 'A', 2)) AS suffix,
             ROW_NUMBER() OVER (PARTITION BY t.sensor_code ORDER BY GREATEST(t.total_cost - t.cost, 0) DESC, t.recent_count) AS peak_rank
      FROM trends t
      LEFT JOIN (SELECT 'S-' || SUBSTRING(sensor_name, 9) AS sensor_code, MOD(owner_id, 16) AS week FROM sensors) s
        ON t.sensor_code = s.sensor_code AND s.week >= t.week AND s.week < t.next_week
      WHERE t.total_cost > 100 OR s.week IS NULL) p
WHERE peak_rank <= 3;

-- A large table with dense keys, and a larger input that probes it.
CREATE OR REPLACE TABLE neighbor_totals WITH ('connector' = 'delta', 'path' = '${directory}/neighbors') AS
SELECT p.site_id, SUM(n.amount) AS total_amount, MAX(n.site_id) AS max_site_id
FROM (SELECT site_id, sensor_id * 3 AS neighbor_id FROM readings WHERE amount IS NOT NULL
      UNION ALL SELECT site_id, sensor_id * 4 - site_id FROM readings) p
LEFT JOIN (SELECT id, amount, site_id FROM readings WHERE id < 1800000 AND site_id > 20) n ON p.neighbor_id = n.id
GROUP BY p.site_id;
