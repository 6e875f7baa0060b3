SELECT id, EXTRACT(YEAR FROM order_time), EXTRACT(QUARTER FROM order_date), EXTRACT(WEEK FROM order_date), EXTRACT(DOY FROM order_date), EXTRACT(ISODOW FROM order_date), EXTRACT(DOW FROM order_date), EXTRACT(ISOYEAR FROM order_date) FROM orders;
SELECT id, YEAR(order_date), MONTH(order_time), DAY(order_date), DAYOFMONTH(order_time), DAYOFYEAR(order_time), HOUR(order_time), MINUTE(order_time), SECOND(order_time), EXTRACT(MICROSECOND FROM order_time) FROM orders;
SELECT id, DATE_PART('month', order_date), EXTRACT(CENTURY FROM order_date), EXTRACT(DECADE FROM order_date), EXTRACT(EPOCH FROM order_date) FROM orders;
SELECT id, DATE_TRUNC('hour', order_time), DATE_TRUNC('week', order_time), DATE_TRUNC('quarter', order_time), CAST(DATE_TRUNC('month', order_date) AS DATE) FROM orders;
SELECT id, order_time + INTERVAL '1' MONTH * id, order_time - INTERVAL '90' MINUTE, CAST(order_date - INTERVAL '1' YEAR AS DATE), order_time + quantity * INTERVAL '2' DAY FROM orders;
SELECT id, order_date + 30, order_date - id, order_date - DATE '2026-12-25' FROM orders;
SELECT id, EXTRACT(HOUR FROM order_time - TIMESTAMP '2027-01-01 00:00:00'), order_time - TIMESTAMP '2027-01-01 00:00:00' > INTERVAL '3' DAY FROM orders;
SELECT id, LAST_DAY(order_date), LEFT(DAYNAME(order_date), 3), LEFT(MONTHNAME(order_time), 3), MAKE_DATE(2000 + id, id % 12 + 1, 28), MAKE_TIMESTAMP(2027, 2, 3, id % 24, 5, 6.25) FROM orders;
SELECT id, CAST(order_time AS VARCHAR), CAST(CAST(order_time AS VARCHAR) AS TIMESTAMP), CAST(CAST(order_date AS VARCHAR) AS DATE), CAST(CAST(order_time AS TIME) AS VARCHAR), CAST(order_date AS TIMESTAMP) FROM orders;
SELECT id, order_time + INTERVAL 3 DAY, order_time - INTERVAL '36 hours', order_time + INTERVAL '1000' DAY, order_time + INTERVAL '2 weeks', order_time + INTERVAL '3600' SECOND FROM orders;
-- Timestamps before 1970 are negative.
SELECT id, DATE_TRUNC('week', t), DATE_TRUNC('minute', t), DATE_TRUNC('decade', t), EXTRACT(DOW FROM t), HOUR(t), t + INTERVAL '13' MONTH, CAST(CAST(t AS VARCHAR) AS TIMESTAMP) FROM (SELECT id, order_time - id * INTERVAL '999' DAY AS t FROM orders);
-- An interval adds fractional seconds to a TIMESTAMP(0), and the outer cast rounds them.
SELECT id, CAST(CAST(t + INTERVAL '0.6' SECOND AS TIMESTAMP(0)) AS TIMESTAMP), CAST(CAST(t - INTERVAL '0.4' SECOND AS TIMESTAMP(0)) AS TIMESTAMP) FROM (SELECT id, CAST(order_time AS TIMESTAMP(0)) AS t FROM orders);
