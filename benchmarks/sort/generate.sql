-- Writes ${records} records with a random key of 10 bytes and a payload of 90 bytes to ${data}/input.
CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '${records}');

CREATE TABLE records
WITH ('connector' = 'delta', 'path' = '${data}/input', 'parquet.compression' = 'uncompressed') AS
SELECT LEFT(digest, 10) AS sort_key, RIGHT(digest, 54) || RIGHT(digest, 36) AS payload
FROM (SELECT UNHEX(SHA512(CAST(id AS VARCHAR))) AS digest FROM numbers);
