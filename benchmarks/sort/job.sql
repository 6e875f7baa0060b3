CREATE TABLE records WITH ('connector' = 'delta', 'path' = '${data}/input');

CREATE OR REPLACE TABLE sorted_records
WITH ('connector' = 'delta', 'path' = '${data}/output', 'parquet.compression' = 'uncompressed') AS
SELECT * FROM records ORDER BY sort_key;
