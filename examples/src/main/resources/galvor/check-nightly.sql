-- Checks the outputs of nightly.sql against its input and each other. Every difference is 0.
--   keelson sql -f check-nightly.sql -D input=DIR -D output=DIR

CREATE TABLE scans WITH ('connector' = 'filesystem', 'path' = '${input}/scans', 'format' = 'parquet');
CREATE TABLE shipments WITH ('connector' = 'filesystem', 'path' = '${input}/shipments', 'format' = 'parquet');
CREATE TABLE invoice_lines WITH ('connector' = 'delta', 'path' = '${output}/out_invoice_lines');
CREATE TABLE invoices WITH ('connector' = 'delta', 'path' = '${output}/out_customer_invoices');
CREATE TABLE statements WITH ('connector' = 'delta', 'path' = '${output}/out_depot_statements');
CREATE TABLE exceptions WITH ('connector' = 'delta', 'path' = '${output}/out_scan_exceptions');

SELECT l.line_count - s.shipment_count AS shipments_without_one_line,
       l.key_digest - s.key_digest AS lines_with_wrong_keys,
       l.line_count - i.line_count AS lines_not_invoiced,
       l.total_cents - i.total_cents AS cents_not_invoiced,
       d.billed_cents - i.lower_rank_cents AS cents_not_in_statements,
       e.exception_count - x.exception_count AS exceptions_not_reported
FROM (SELECT COUNT(*) AS line_count, SUM(total_cents) AS total_cents,
             SUM(MOD(HASH64(shipment_id, customer_id), 1000000)) AS key_digest FROM invoice_lines) l,
     (SELECT SUM(line_count) AS line_count, SUM(total_cents) AS total_cents,
             SUM(CASE WHEN tier_rank > 3 THEN total_cents ELSE 0 END) AS lower_rank_cents FROM invoices) i,
     (SELECT COALESCE(SUM(billed_cents), 0) AS billed_cents FROM statements) d,
     (SELECT COUNT(*) AS exception_count FROM exceptions) e,
     (SELECT COUNT(*) AS shipment_count, SUM(MOD(HASH64(shipment_id, customer_id), 1000000)) AS key_digest FROM shipments) s,
     (SELECT COUNT(DISTINCT scan_id) AS exception_count FROM scans WHERE shipment_id = 0 OR scan_type = 'EXCEPTION') x;
