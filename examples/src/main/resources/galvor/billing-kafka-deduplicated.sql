-- The billing stream of billing-kafka.sql, with the same options, but it ignores retransmitted events.
CREATE TABLE scan_events (scan_id BIGINT, depot_id INT, scan_time TIMESTAMP(3), fee_cents BIGINT) WITH (
  'connector' = 'kafka', 'topic' = '${topic}', 'properties.bootstrap.servers' = '${kafka}',
  'scan.startup.mode' = 'earliest-offset', 'format' = 'json');

CREATE TABLE depot_totals (depot_id INT, billing_date DATE, scan_count BIGINT, billed_cents BIGINT,
  PRIMARY KEY (depot_id, billing_date) NOT ENFORCED) WITH (
  'connector' = 'jdbc', 'url' = '${url}', 'table-name' = '${table}',
  'username' = '${username}', 'password' = '${env:BILLING_PASSWORD}');

INSERT INTO depot_totals
SELECT depot_id, CAST(scan_time AS DATE) AS billing_date, COUNT(*) AS scan_count, SUM(fee_cents) AS billed_cents
FROM (SELECT DISTINCT scan_id, depot_id, scan_time, fee_cents FROM scan_events)
GROUP BY depot_id, CAST(scan_time AS DATE);
