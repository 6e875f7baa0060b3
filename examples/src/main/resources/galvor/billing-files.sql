-- The Galvor billing stream without external servers: a directory of JSON Lines files into a Delta table.
--   keelson run billing-files.sql -D events=DIR -D totals=DIR

CREATE TABLE scan_events (scan_id BIGINT, depot_id INT, scan_time TIMESTAMP(3), fee_cents BIGINT) WITH (
  'connector' = 'filesystem', 'path' = '${events}', 'format' = 'json', 'source.monitor-interval' = '100 ms');

CREATE TABLE depot_totals (depot_id INT, billing_date DATE, scan_count BIGINT, billed_cents BIGINT,
  PRIMARY KEY (depot_id, billing_date) NOT ENFORCED) WITH ('connector' = 'delta', 'path' = '${totals}');

INSERT INTO depot_totals
SELECT depot_id, CAST(scan_time AS DATE) AS billing_date, COUNT(*) AS scan_count, SUM(fee_cents) AS billed_cents
FROM scan_events
GROUP BY depot_id, CAST(scan_time AS DATE);
