-- Follows the views of nightly.sql. Exports some customers with their shipments and scans, the three intermediate results
-- that depend on all other customers, and the job's output for them, so that another engine can recompute that output.

CREATE TABLE invoice_lines WITH ('connector' = 'delta', 'path' = '${output}/out_invoice_lines');
CREATE TABLE invoices WITH ('connector' = 'delta', 'path' = '${output}/out_customer_invoices');

CREATE VIEW sampled_customers AS
SELECT * FROM customers
WHERE customer_id > CAST('${excluded_customer_count}' AS BIGINT)
  AND MOD(HASH64(customer_id, CAST('${seed}' AS BIGINT)), CAST('${modulus}' AS BIGINT)) = 0;

CREATE VIEW sampled_shipments AS SELECT * FROM shipments WHERE customer_id IN (SELECT customer_id FROM sampled_customers);

CREATE VIEW sampled_lanes AS
SELECT DISTINCT source_depot_id, depot_id, scan_date FROM calibrated_scans
WHERE shipment_id IN (SELECT shipment_id FROM sampled_shipments);

CREATE TABLE exported_customers WITH ('connector' = 'delta', 'path' = '${sample}/customers')
AS SELECT * FROM sampled_customers;
CREATE TABLE exported_shipments WITH ('connector' = 'delta', 'path' = '${sample}/shipments')
AS SELECT * FROM sampled_shipments;
CREATE TABLE exported_scans WITH ('connector' = 'delta', 'path' = '${sample}/scans')
AS SELECT * FROM scans WHERE shipment_id IN (SELECT shipment_id FROM sampled_shipments);
CREATE TABLE exported_depots WITH ('connector' = 'delta', 'path' = '${sample}/depots')
AS SELECT * FROM depots;
CREATE TABLE exported_tariffs WITH ('connector' = 'delta', 'path' = '${sample}/tariffs')
AS SELECT * FROM tariffs;

CREATE TABLE exported_device_bias WITH ('connector' = 'delta', 'path' = '${sample}/device_bias')
AS SELECT * FROM device_bias;
CREATE TABLE exported_lane_days WITH ('connector' = 'delta', 'path' = '${sample}/lane_days')
AS SELECT d.* FROM lane_days d
JOIN sampled_lanes s ON d.source_depot_id = s.source_depot_id AND d.depot_id = s.depot_id AND d.scan_date = s.scan_date;
CREATE TABLE exported_depot_surcharges WITH ('connector' = 'delta', 'path' = '${sample}/depot_surcharges')
AS SELECT * FROM depot_surcharges;

CREATE TABLE exported_lines WITH ('connector' = 'delta', 'path' = '${sample}/actual_invoice_lines')
AS SELECT * FROM invoice_lines WHERE customer_id IN (SELECT customer_id FROM sampled_customers);
CREATE TABLE exported_invoices WITH ('connector' = 'delta', 'path' = '${sample}/actual_customer_invoices')
AS SELECT * FROM invoices WHERE customer_id IN (SELECT customer_id FROM sampled_customers);
