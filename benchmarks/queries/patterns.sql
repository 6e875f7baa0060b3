-- Common query patterns on the TPC-H tables, for `benchmarks/query-run --file`. Most depend on an optimizer rule.

-- name: latest-row
SELECT COUNT(*), SUM(o_totalprice) FROM orders a WHERE o_orderdate = (SELECT MAX(o_orderdate) FROM orders b
WHERE b.o_custkey = a.o_custkey)

-- name: three-subqueries
SELECT c_name, (SELECT COUNT(*) FROM orders WHERE o_custkey = c_custkey) n, (SELECT MAX(o_orderdate) FROM orders
WHERE o_custkey = c_custkey) d, (SELECT SUM(o_totalprice) FROM orders WHERE o_custkey = c_custkey) t
FROM customer ORDER BY n DESC, t, d, c_name LIMIT 10

-- name: first-row
SELECT COUNT(*) FROM orders a WHERE NOT EXISTS (SELECT * FROM orders b
WHERE b.o_custkey = a.o_custkey AND b.o_orderdate < a.o_orderdate)

-- name: few-totals
SELECT c_name, t.total FROM customer JOIN (SELECT o_custkey, SUM(l_extendedprice) total
FROM orders JOIN lineitem ON l_orderkey = o_orderkey GROUP BY o_custkey) t ON c_custkey = o_custkey WHERE c_acctbal > 9990
ORDER BY 2 DESC, 1 LIMIT 10

-- name: few-distincts
SELECT p_name, q FROM part LEFT JOIN (SELECT l_partkey, SUM(l_quantity) q, COUNT(DISTINCT l_suppkey) s FROM lineitem
GROUP BY l_partkey) t ON p_partkey = l_partkey WHERE p_brand = 'Brand#11' AND p_size = 3 ORDER BY s, q DESC, 1 LIMIT 10

-- name: few-ranks
SELECT c_name, o_totalprice FROM customer JOIN
(SELECT *, ROW_NUMBER() OVER (PARTITION BY o_custkey ORDER BY o_orderdate DESC, o_orderkey) n
FROM orders) o ON c_custkey = o_custkey AND n = 1 WHERE c_nationkey = 3 AND c_mktsegment = 'BUILDING'
ORDER BY 2 DESC, 1 LIMIT 10

-- name: top-rows-joined
SELECT l_orderkey, l_linenumber, p_name, s_name, o_comment FROM lineitem LEFT JOIN part ON l_partkey = p_partkey
LEFT JOIN supplier ON l_suppkey = s_suppkey
LEFT JOIN orders ON l_orderkey = o_orderkey ORDER BY l_extendedprice DESC, l_orderkey, l_linenumber LIMIT 20

-- name: snowflake
SELECT n_name, YEAR(o_orderdate), SUM(l_extendedprice), COUNT(DISTINCT o_custkey)
FROM lineitem JOIN orders ON l_orderkey = o_orderkey JOIN customer ON o_custkey = c_custkey JOIN nation ON c_nationkey = n_nationkey
GROUP BY 1, 2 ORDER BY 1, 2

-- name: lookup-name
SELECT s_name, SUM(l_quantity) q FROM lineitem JOIN supplier ON l_suppkey = s_suppkey GROUP BY s_name
ORDER BY q DESC, 1 LIMIT 10

-- name: lookup-type
SELECT p_type, l_shipmode, SUM(l_quantity) FROM lineitem JOIN part ON l_partkey = p_partkey GROUP BY 1, 2
ORDER BY 3 DESC, 1, 2 LIMIT 10

-- name: or-join
SELECT COUNT(*) FROM orders JOIN supplier ON o_custkey = s_suppkey OR o_orderkey = s_suppkey
WHERE s_nationkey = 1 AND s_acctbal > 9500

-- name: in-or-in
SELECT COUNT(*) FROM orders WHERE o_custkey IN (SELECT c_custkey FROM customer WHERE c_acctbal < 0) OR o_orderkey IN
(SELECT l_orderkey FROM lineitem WHERE l_quantity = 50)

-- name: cohorts
WITH f AS (SELECT o_custkey, MIN(o_orderdate) d FROM orders
GROUP BY 1) SELECT YEAR(d), YEAR(o_orderdate) - YEAR(d), COUNT(DISTINCT f.o_custkey)
FROM orders o JOIN f ON o.o_custkey = f.o_custkey GROUP BY 1, 2 ORDER BY 1, 2

-- name: buckets
SELECT SUM(CASE WHEN l_shipmode = 'AIR' THEN l_quantity WHEN l_shipmode = 'RAIL' THEN 2 * l_quantity WHEN l_shipmode IN ('SHIP', 'MAIL') THEN 3 ELSE 0 END),
CASE WHEN l_quantity < 10 THEN 'small' WHEN l_quantity < 25 THEN 'medium' WHEN l_quantity < 40 THEN 'large' ELSE 'huge' END b
FROM lineitem GROUP BY 2 ORDER BY 2

-- name: top-groups
SELECT l_orderkey, SUM(l_extendedprice) t FROM lineitem GROUP BY 1 ORDER BY t DESC, 1 LIMIT 10

-- name: extremes
SELECT MIN(l_shipdate), MAX(l_shipdate), COUNT(*), MAX(l_orderkey), MIN(l_shipmode) FROM lineitem

-- name: four-distincts
SELECT COUNT(DISTINCT l_orderkey), COUNT(DISTINCT l_partkey), COUNT(DISTINCT l_suppkey), COUNT(DISTINCT l_shipdate)
FROM lineitem

-- name: distinct-join
SELECT COUNT(*) FROM (SELECT DISTINCT c_name, c_address
FROM customer JOIN orders ON c_custkey = o_custkey JOIN lineitem ON l_orderkey = o_orderkey WHERE l_shipmode = 'AIR') t

-- name: above-average
SELECT COUNT(*), SUM(l_quantity) FROM (SELECT l_quantity, AVG(l_quantity) OVER (PARTITION BY l_shipmode) a FROM lineitem
WHERE l_shipdate < DATE '1995-01-01') t WHERE l_quantity > a

-- name: two-windows
SELECT COUNT(*) FROM
(SELECT o_totalprice, MAX(o_totalprice) OVER (PARTITION BY o_orderdate) a, SUM(o_totalprice) OVER (PARTITION BY o_clerk) b
FROM orders) t WHERE o_totalprice * 2 > a AND b > 1000

-- name: point-lookup
SELECT * FROM lineitem WHERE l_partkey = 12345 ORDER BY 1, 4

-- name: year-filter
SELECT COUNT(*), SUM(l_extendedprice) FROM lineitem
WHERE YEAR(l_shipdate) = 1995 AND MONTH(l_shipdate) = 3 AND LOWER(l_shipmode) = 'air'

-- name: late-conjunct
SELECT l_orderkey, l_comment, l_extendedprice FROM lineitem
WHERE l_quantity * l_discount > 4.9 AND l_shipdate = DATE '1995-03-03' ORDER BY 1, 2

-- name: unused-join
SELECT SUM(l_quantity) FROM lineitem LEFT JOIN (SELECT o_orderkey, MAX(o_totalprice) m FROM orders
GROUP BY 1) o ON l_orderkey = o_orderkey

-- name: next-line
SELECT a.l_shipmode, b.l_shipmode, COUNT(*)
FROM lineitem a JOIN lineitem b ON a.l_orderkey = b.l_orderkey AND a.l_linenumber + 1 = b.l_linenumber
WHERE a.l_shipdate < DATE '1993-01-01' GROUP BY 1, 2 ORDER BY 1, 2

-- name: mixed-aggregates
SELECT o_clerk, COUNT(*), AVG(CAST(o_totalprice AS DOUBLE)), MAX(o_orderpriority), MIN(o_orderstatus) FROM orders GROUP BY 1
ORDER BY 2 DESC, 1 LIMIT 5

-- name: top-wide-rows
SELECT * FROM orders ORDER BY o_totalprice DESC, o_orderkey LIMIT 10

-- name: missing-match
SELECT c_mktsegment, COUNT(*) FROM customer LEFT JOIN orders ON c_custkey = o_custkey WHERE o_orderkey IS NULL
GROUP BY 1 ORDER BY 1

-- name: decimal-division
SELECT l_returnflag, SUM(l_extendedprice / l_quantity), AVG(ROUND(l_extendedprice * l_tax, 2)), SUM(COALESCE(NULLIF(l_discount, 0), 1))
FROM lineitem GROUP BY 1 ORDER BY 1

-- name: after-subquery
SELECT COUNT(*), SUM(l_extendedprice) FROM lineitem WHERE l_shipdate > (SELECT MAX(o_orderdate) FROM orders)
