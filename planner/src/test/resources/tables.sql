-- DuckDB creates these tables for SqlLogicTest and RandomQueryTest. Every column but id has NULLs.
CREATE TABLE orders AS
SELECT CAST(i AS INTEGER) AS id,
       CASE WHEN i % 13 <> 0 THEN CAST(i * i % 23 AS INTEGER) END AS customer_id,
       CASE WHEN i % 11 <> 0 THEN CAST(i * 7 % 5 - 1 AS BIGINT) END AS quantity,
       CASE WHEN i % 17 <> 0 THEN CAST(i * 37 % 1000 * 0.25 - 20 AS DECIMAL(9, 2)) END AS price,
       CASE WHEN i % 19 <> 0 THEN CAST(i * 29 % 64 AS DOUBLE) * 0.125 - 2 END AS weight,
       ['open', 'paid', '', 'Gdańsk', '📦', 'ﬁ', 'paid ', NULL][1 + i * 5 % 8] AS status,
       CASE WHEN i % 23 <> 0 THEN DATE '2027-01-01' + CAST(i * 3 % 70 AS INTEGER) END AS order_date,
       CASE WHEN i % 29 <> 0 THEN TIMESTAMP '2027-01-01 00:00:00.000001' + to_minutes(i * 97) END AS order_time,
       CASE WHEN i % 7 <> 0 THEN i % 3 = 0 END AS is_urgent
FROM range(1, 201) t(i);

CREATE TABLE customers AS
SELECT CAST(i AS INTEGER) AS id,
       CASE WHEN i % 9 <> 0 THEN 'Customer ' || i % 12 END AS name,
       CASE WHEN i % 6 <> 0 THEN CAST(i % 5 AS INTEGER) END AS region_id,
       CASE WHEN i % 8 <> 0 THEN CAST(i * 12.5 AS DECIMAL(20, 3)) END AS credit
FROM range(0, 16) t(i);

CREATE TABLE regions AS
FROM (VALUES (0, 'north'), (1, 'south'), (1, 'south'), (2, NULL), (7, 'west'), (NULL, 'nowhere')) t(id, name);

CREATE TABLE extremes AS
SELECT CAST(id AS INTEGER) AS id, CAST(small AS INTEGER) AS small, CAST(large AS BIGINT) AS large,
       CAST(exact AS DECIMAL(38, 0)) AS exact, CAST(approximate AS DOUBLE) AS approximate
FROM (VALUES (1, '2147483647', '9223372036854775807', '99999999999999999999999999999999999999', 'nan'),
             (2, '-2147483648', '-9223372036854775808', '-99999999999999999999999999999999999999', '-0.0'),
             (3, '0', '0', '0', '0.0'),
             (4, '2147483647', '-1', '1', 'inf'),
             (5, NULL, NULL, NULL, NULL),
             (6, '1', '1', '-1', 'nan')) t(id, small, large, exact, approximate);

CREATE TABLE no_rows (id INTEGER, name VARCHAR);
