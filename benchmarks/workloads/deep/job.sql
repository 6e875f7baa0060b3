-- Deep and narrow: twelve rounds of PageRank in integer arithmetic, each a join and an aggregation of two columns.
CREATE VIEW degrees AS SELECT source_id AS vertex_id, COUNT(*) AS out_degree FROM edges GROUP BY source_id;

CREATE VIEW shares_0 AS SELECT vertex_id, CAST(FLOOR(CAST(1000000 AS DOUBLE) / out_degree) AS BIGINT) AS share FROM degrees;

CREATE VIEW shares_1 AS
SELECT d.vertex_id, CAST(FLOOR(CAST(15000000 + 85 * r.received AS DOUBLE) / (100 * d.out_degree)) AS BIGINT) AS share
FROM (SELECT e.target_id, SUM(s.share) AS received FROM edges e JOIN shares_0 s ON e.source_id = s.vertex_id GROUP BY e.target_id) r
JOIN degrees d ON r.target_id = d.vertex_id;

CREATE VIEW shares_2 AS
SELECT d.vertex_id, CAST(FLOOR(CAST(15000000 + 85 * r.received AS DOUBLE) / (100 * d.out_degree)) AS BIGINT) AS share
FROM (SELECT e.target_id, SUM(s.share) AS received FROM edges e JOIN shares_1 s ON e.source_id = s.vertex_id GROUP BY e.target_id) r
JOIN degrees d ON r.target_id = d.vertex_id;

CREATE VIEW shares_3 AS
SELECT d.vertex_id, CAST(FLOOR(CAST(15000000 + 85 * r.received AS DOUBLE) / (100 * d.out_degree)) AS BIGINT) AS share
FROM (SELECT e.target_id, SUM(s.share) AS received FROM edges e JOIN shares_2 s ON e.source_id = s.vertex_id GROUP BY e.target_id) r
JOIN degrees d ON r.target_id = d.vertex_id;

CREATE VIEW shares_4 AS
SELECT d.vertex_id, CAST(FLOOR(CAST(15000000 + 85 * r.received AS DOUBLE) / (100 * d.out_degree)) AS BIGINT) AS share
FROM (SELECT e.target_id, SUM(s.share) AS received FROM edges e JOIN shares_3 s ON e.source_id = s.vertex_id GROUP BY e.target_id) r
JOIN degrees d ON r.target_id = d.vertex_id;

CREATE VIEW shares_5 AS
SELECT d.vertex_id, CAST(FLOOR(CAST(15000000 + 85 * r.received AS DOUBLE) / (100 * d.out_degree)) AS BIGINT) AS share
FROM (SELECT e.target_id, SUM(s.share) AS received FROM edges e JOIN shares_4 s ON e.source_id = s.vertex_id GROUP BY e.target_id) r
JOIN degrees d ON r.target_id = d.vertex_id;

CREATE VIEW shares_6 AS
SELECT d.vertex_id, CAST(FLOOR(CAST(15000000 + 85 * r.received AS DOUBLE) / (100 * d.out_degree)) AS BIGINT) AS share
FROM (SELECT e.target_id, SUM(s.share) AS received FROM edges e JOIN shares_5 s ON e.source_id = s.vertex_id GROUP BY e.target_id) r
JOIN degrees d ON r.target_id = d.vertex_id;

CREATE VIEW shares_7 AS
SELECT d.vertex_id, CAST(FLOOR(CAST(15000000 + 85 * r.received AS DOUBLE) / (100 * d.out_degree)) AS BIGINT) AS share
FROM (SELECT e.target_id, SUM(s.share) AS received FROM edges e JOIN shares_6 s ON e.source_id = s.vertex_id GROUP BY e.target_id) r
JOIN degrees d ON r.target_id = d.vertex_id;

CREATE VIEW shares_8 AS
SELECT d.vertex_id, CAST(FLOOR(CAST(15000000 + 85 * r.received AS DOUBLE) / (100 * d.out_degree)) AS BIGINT) AS share
FROM (SELECT e.target_id, SUM(s.share) AS received FROM edges e JOIN shares_7 s ON e.source_id = s.vertex_id GROUP BY e.target_id) r
JOIN degrees d ON r.target_id = d.vertex_id;

CREATE VIEW shares_9 AS
SELECT d.vertex_id, CAST(FLOOR(CAST(15000000 + 85 * r.received AS DOUBLE) / (100 * d.out_degree)) AS BIGINT) AS share
FROM (SELECT e.target_id, SUM(s.share) AS received FROM edges e JOIN shares_8 s ON e.source_id = s.vertex_id GROUP BY e.target_id) r
JOIN degrees d ON r.target_id = d.vertex_id;

CREATE VIEW shares_10 AS
SELECT d.vertex_id, CAST(FLOOR(CAST(15000000 + 85 * r.received AS DOUBLE) / (100 * d.out_degree)) AS BIGINT) AS share
FROM (SELECT e.target_id, SUM(s.share) AS received FROM edges e JOIN shares_9 s ON e.source_id = s.vertex_id GROUP BY e.target_id) r
JOIN degrees d ON r.target_id = d.vertex_id;

CREATE VIEW shares_11 AS
SELECT d.vertex_id, CAST(FLOOR(CAST(15000000 + 85 * r.received AS DOUBLE) / (100 * d.out_degree)) AS BIGINT) AS share
FROM (SELECT e.target_id, SUM(s.share) AS received FROM edges e JOIN shares_10 s ON e.source_id = s.vertex_id GROUP BY e.target_id) r
JOIN degrees d ON r.target_id = d.vertex_id;

CREATE VIEW shares_12 AS
SELECT d.vertex_id, CAST(FLOOR(CAST(15000000 + 85 * r.received AS DOUBLE) / (100 * d.out_degree)) AS BIGINT) AS share
FROM (SELECT e.target_id, SUM(s.share) AS received FROM edges e JOIN shares_11 s ON e.source_id = s.vertex_id GROUP BY e.target_id) r
JOIN degrees d ON r.target_id = d.vertex_id;

CREATE VIEW out_shares AS SELECT vertex_id, share FROM shares_12;
