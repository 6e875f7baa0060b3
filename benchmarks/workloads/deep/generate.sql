-- A directed graph of 2 million vertices and 16 million edges. Low vertex ids have more in-edges.
CREATE TABLE edge_ids WITH ('connector' = 'range', 'end' = '16000000');

CREATE TABLE edges WITH ('connector' = 'filesystem', 'path' = '${data}/input/edges', 'format' = 'parquet') AS
SELECT MOD(BITAND(HASH64(id, 1), 1099511627775), 2000000) AS source_id,
       CAST(FLOOR(2000000 * POWER(BITAND(HASH64(id, 2), 1073741823) / 1073741824e0, 2)) AS BIGINT) AS target_id
FROM edge_ids;
