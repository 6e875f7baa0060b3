-- One query per SQL feature, on the TPC-H tables, for `benchmarks/query-run --file`. Each reduces its rows to a few
-- values that depend on all of them. DuckDB and Spark run built-in equivalents of the Java functions.

-- name: inner-join
SELECT SUM(l_quantity), MAX(o_orderdate) FROM lineitem JOIN orders ON l_orderkey = o_orderkey
-- name: left-join
SELECT COUNT(*), COUNT(o_orderkey), SUM(c_acctbal) FROM customer LEFT JOIN orders ON c_custkey = o_custkey
-- name: full-join
SELECT COUNT(*), COUNT(o_orderkey), COUNT(ps_partkey)
FROM orders FULL JOIN partsupp ON o_orderkey = ps_partkey * 4 AND o_custkey % 10 = ps_suppkey % 10
-- name: semi-join
SELECT COUNT(*) FROM orders WHERE EXISTS (SELECT * FROM lineitem WHERE l_orderkey = o_orderkey AND l_quantity > 45)
-- name: anti-join
SELECT COUNT(*) FROM orders WHERE NOT EXISTS (SELECT * FROM lineitem WHERE l_orderkey = o_orderkey AND l_quantity > 45)
-- name: not-in
SELECT COUNT(*) FROM orders WHERE o_custkey NOT IN (SELECT NULLIF(c_custkey, 0) FROM customer WHERE c_acctbal < 0)
-- name: range-join
SELECT n_nationkey, COUNT(*) FROM orders JOIN nation
  ON o_totalprice >= n_nationkey * 10000 AND o_totalprice < n_nationkey * 10000 + 10000
GROUP BY n_nationkey ORDER BY 1
-- name: string-join
SELECT COUNT(*), MAX(b.c_acctbal) FROM customer a JOIN customer b ON a.c_phone = b.c_phone
-- name: scalar-subquery
SELECT COUNT(*) FROM orders a WHERE o_totalprice = (SELECT MAX(o_totalprice) FROM orders b WHERE b.o_custkey = a.o_custkey)
-- name: union
SELECT COUNT(*) FROM (SELECT l_partkey, l_suppkey FROM lineitem UNION SELECT ps_partkey, ps_suppkey FROM partsupp) t
-- name: intersect
SELECT COUNT(*) FROM (SELECT o_orderkey, o_orderdate + 30 FROM orders INTERSECT SELECT l_orderkey, l_shipdate FROM lineitem) t
-- name: except-all
SELECT COUNT(*) FROM (SELECT o_custkey FROM orders EXCEPT ALL SELECT c_custkey FROM customer) t
-- name: group-by
SELECT COUNT(*), MAX(total) FROM (SELECT l_partkey, SUM(l_extendedprice) AS total FROM lineitem GROUP BY l_partkey) t
-- name: rollup
SELECT COUNT(*), SUM(total) FROM (
  SELECT SUM(l_quantity) AS total FROM lineitem GROUP BY ROLLUP (l_returnflag, l_shipmode, l_shipdate)) t
-- name: cube
SELECT COUNT(*), SUM(total), SUM(urgent) FROM (
  SELECT SUM(o_totalprice) AS total, COUNT(*) FILTER (WHERE o_orderpriority = '1-URGENT') AS urgent
  FROM orders GROUP BY CUBE (o_orderstatus, o_orderpriority, o_orderdate)) t
-- name: count-distinct
SELECT l_shipmode, COUNT(DISTINCT l_partkey) FROM lineitem GROUP BY l_shipmode ORDER BY 1
-- name: several-distincts
SELECT o_orderstatus, COUNT(DISTINCT o_custkey), COUNT(DISTINCT o_clerk), SUM(o_totalprice),
       COUNT(DISTINCT o_orderdate) FILTER (WHERE o_totalprice > 400000)
FROM orders GROUP BY o_orderstatus ORDER BY 1
-- name: median
SELECT o_orderpriority, MEDIAN(CAST(o_totalprice AS DOUBLE)) FROM orders GROUP BY o_orderpriority ORDER BY 1
-- name: max-by
SELECT l_shipmode, MAX_BY(l_quantity, l_orderkey * 8 + l_linenumber) FROM lineitem GROUP BY l_shipmode ORDER BY 1
-- name: statistics
SELECT l_returnflag, STDDEV(l_quantity), CORR(l_quantity, l_extendedprice) FROM lineitem GROUP BY l_returnflag ORDER BY 1
-- name: string-agg
SELECT SUM(LENGTH(clerks)) FROM (SELECT STRING_AGG(o_clerk, ',') AS clerks FROM orders GROUP BY o_custkey) t
-- name: ranking
SELECT SUM(a), SUM(b) FROM (
  SELECT RANK() OVER w AS a, DENSE_RANK() OVER w AS b FROM orders WINDOW w AS (PARTITION BY o_custkey ORDER BY o_orderdate)) t
-- name: top-n
SELECT COUNT(*), SUM(o_totalprice) FROM (
  SELECT o_totalprice, ROW_NUMBER() OVER (PARTITION BY o_custkey ORDER BY o_totalprice DESC) AS n FROM orders) t WHERE n <= 3
-- name: lag
SELECT SUM(ABS(o_totalprice - previous_price)) FROM (
  SELECT o_totalprice, LAG(o_totalprice) OVER (PARTITION BY o_custkey ORDER BY o_orderkey) AS previous_price FROM orders) t
-- name: rows-frame
SELECT SUM(a), SUM(b) FROM (
  SELECT SUM(o_totalprice) OVER w AS a, MAX(o_totalprice) OVER w AS b FROM orders
  WINDOW w AS (PARTITION BY o_clerk ORDER BY o_orderkey ROWS BETWEEN 10 PRECEDING AND CURRENT ROW)) t
-- name: range-frame
SELECT SUM(a) FROM (
  SELECT COUNT(*) OVER (PARTITION BY o_clerk ORDER BY o_orderkey RANGE BETWEEN 100000 PRECEDING AND CURRENT ROW) AS a FROM orders) t
-- name: global-window
SELECT SUM(n % 7 * o_custkey), MAX(share) FROM (
  SELECT o_custkey, ROW_NUMBER() OVER (ORDER BY o_totalprice, o_orderkey) AS n, SUM(o_totalprice) OVER () - o_totalprice AS share FROM orders) t
-- name: order-limit
SELECT l_orderkey, l_linenumber, l_comment FROM lineitem ORDER BY l_extendedprice DESC, l_orderkey, l_linenumber LIMIT 100
-- name: order-offset
SELECT SUM(o_custkey) FROM (SELECT o_custkey FROM orders ORDER BY o_totalprice, o_orderkey LIMIT 100000 OFFSET 100000) t
-- name: limit
SELECT COUNT(*), SIGN(MAX(LENGTH(l_comment))) FROM (SELECT * FROM lineitem LIMIT 10) t
-- name: strings
SELECT SUM(LENGTH(UPPER(SUBSTRING(o_comment, 3, 20)) || TRIM(o_clerk))), SUM(LENGTH(REPLACE(o_comment, 'the', ''))),
       MAX(SPLIT_PART(o_comment, ' ', 2)), MIN(LPAD(o_orderpriority, 20, '*')) FROM orders
-- name: like
SELECT COUNT(*) FROM lineitem WHERE l_comment LIKE '%final%deposits%' OR l_comment ILIKE '%BOLD%'
-- name: regexp
SELECT COUNT(*), MAX(REGEXP_EXTRACT(o_comment, '([a-z]+)ly', 1)), SUM(LENGTH(REGEXP_REPLACE(o_comment, '[aeiou]+', '', 'g')))
FROM orders WHERE REGEXP_MATCHES(o_comment, '[a-z]+ly (final|bold)')
-- Spark:
SELECT COUNT(*), MAX(REGEXP_EXTRACT(o_comment, '([a-z]+)ly', 1)), SUM(LENGTH(REGEXP_REPLACE(o_comment, '[aeiou]+', '')))
FROM orders WHERE o_comment RLIKE '[a-z]+ly (final|bold)'
-- name: casts
SELECT SUM(CAST(SUBSTRING(o_clerk, 7) AS BIGINT)), MAX(CAST(o_totalprice AS STRING)), MAX(CAST(CAST(o_orderdate AS STRING) AS DATE)) FROM orders
-- name: digest
SELECT MAX(MD5(o_comment)) FROM orders
-- name: math
SELECT SUM(SQRT(l_extendedprice) + LN(l_quantity) + POWER(l_discount, 2)), SUM(ROUND(l_extendedprice, 1)) FROM lineitem
-- name: dates
SELECT SUM(YEAR(l_shipdate) + MONTH(l_commitdate)), CAST(MAX(DATE_TRUNC('month', l_receiptdate)) AS DATE),
       CAST(MAX(l_shipdate + INTERVAL '1' MONTH) AS DATE) FROM lineitem
-- name: date-format
SELECT MAX(DATE_FORMAT(CAST(o_orderdate AS TIMESTAMP), 'dd/MM/yyyy HH:mm')) FROM orders
-- DuckDB:
SELECT MAX(STRFTIME(CAST(o_orderdate AS TIMESTAMP), '%d/%m/%Y %H:%M')) FROM orders
-- name: time-zone
SELECT SUM(HOUR(FROM_UTC_TIMESTAMP(TIMESTAMP_SECONDS(1700000000 + o_orderkey), 'Europe/Warsaw'))) FROM orders
-- DuckDB:
SELECT SUM(HOUR(TIMEZONE('Europe/Warsaw', TO_TIMESTAMP(1700000000 + o_orderkey)))) FROM orders
-- name: json
SELECT SUM(CAST(GET_JSON_OBJECT(document, '$.customer.id') AS BIGINT)), MAX(GET_JSON_OBJECT(document, '$.clerk')) FROM (
  SELECT CONCAT('{"note":"', o_comment, '","customer":{"id":', o_custkey, '},"clerk":"', o_clerk, '"}') AS document FROM orders) t
-- DuckDB:
SELECT SUM(CAST(document ->> '$.customer.id' AS BIGINT)), MAX(document ->> '$.clerk') FROM (
  SELECT CONCAT('{"note":"', o_comment, '","customer":{"id":', o_custkey, '},"clerk":"', o_clerk, '"}') AS document FROM orders) t
-- name: decimal-38
SELECT SUM(price * rate), SUM(price + rate), MAX(price / 7) FROM (
  SELECT CAST(o_totalprice AS DECIMAL(30, 16)) AS price, CAST(o_custkey % 100 AS DECIMAL(7, 4)) AS rate FROM orders) t
-- name: unnest
SELECT COUNT(DISTINCT word), COUNT(*) FROM orders CROSS JOIN UNNEST(SPLIT(o_comment, ' ')) AS t(word)
-- Spark:
SELECT COUNT(DISTINCT word), COUNT(*) FROM orders LATERAL VIEW EXPLODE(SPLIT(o_comment, ' ')) t AS word
-- name: arrays
SELECT SUM(CARDINALITY(ARRAY_DISTINCT(dates))), MAX(ELEMENT_AT(ARRAY_SORT(dates), 1)) FROM (
  SELECT ARRAY_AGG(o_orderdate) AS dates FROM orders GROUP BY o_custkey) t
-- DuckDB:
SELECT SUM(LEN(ARRAY_DISTINCT(dates))), MAX(ARRAY_SORT(dates)[1]) FROM (
  SELECT ARRAY_AGG(o_orderdate) AS dates FROM orders GROUP BY o_custkey) t
-- name: java-scalar
CREATE FUNCTION weigh_text AS 'dev.keelson.benchmarks.query.BenchmarkFunctions$WeighText';
SELECT SUM(weigh_text(o_custkey, o_comment)) FROM orders
-- DuckDB, Spark:
SELECT SUM(o_custkey % 7 * LENGTH(o_comment)) FROM orders
-- name: java-table
CREATE FUNCTION split_words AS 'dev.keelson.benchmarks.query.BenchmarkFunctions$SplitWords';
SELECT COUNT(*), MAX(word) FROM orders, LATERAL TABLE(split_words(o_comment)) AS t(word)
-- DuckDB:
SELECT COUNT(*), MAX(word) FROM (SELECT UNNEST(SPLIT(o_comment, ' ')) AS word FROM orders) t
-- Spark:
SELECT COUNT(*), MAX(word) FROM orders LATERAL VIEW EXPLODE(SPLIT(o_comment, ' ')) t AS word
-- name: java-aggregate
CREATE FUNCTION sum_squares AS 'dev.keelson.benchmarks.query.BenchmarkFunctions$SumSquares';
SELECT SUM(total) FROM (SELECT sum_squares(CAST(YEAR(o_orderdate) - 1990 AS INTEGER)) AS total FROM orders GROUP BY o_custkey) t
-- DuckDB, Spark:
SELECT SUM(total) FROM (SELECT SUM((YEAR(o_orderdate) - 1990) * (YEAR(o_orderdate) - 1990)) AS total FROM orders GROUP BY o_custkey) t
