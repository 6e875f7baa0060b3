-- Both tables must have the same records.
CREATE TABLE records WITH ('connector' = 'delta', 'path' = '${data}/input');
CREATE TABLE sorted_records WITH ('connector' = 'delta', 'path' = '${data}/output');

SELECT SUM(sign) = 0 AND SUM(sign * CAST(HASH64(sort_key, payload) AS DECIMAL(20, 0))) = 0 AS is_correct
FROM (SELECT *, 1 AS sign FROM records UNION ALL SELECT *, -1 AS sign FROM sorted_records);
