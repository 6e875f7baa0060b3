-- Copies the fee of each scan event from one Kafka topic to another, exactly once.
--   keelson run fees-kafka.sql -D kafka=HOST:PORT -D topic=scans -D output_topic=fees

CREATE TABLE scan_events (scan_id BIGINT, depot_id INT, scan_time TIMESTAMP(3), fee_cents BIGINT) WITH (
  'connector' = 'kafka', 'topic' = '${topic}', 'properties.bootstrap.servers' = '${kafka}',
  'scan.startup.mode' = 'earliest-offset', 'format' = 'json');

CREATE TABLE scan_fees (scan_id BIGINT, depot_id INT, billing_date DATE, fee_cents BIGINT) WITH (
  'connector' = 'kafka', 'topic' = '${output_topic}', 'properties.bootstrap.servers' = '${kafka}', 'format' = 'json');

INSERT INTO scan_fees SELECT scan_id, depot_id, CAST(scan_time AS DATE), fee_cents FROM scan_events;
