-- 30 million requests of a web site: 2 million pages with a Zipf-like popularity, and 4 million sessions.
CREATE TABLE page_ids WITH ('connector' = 'range', 'start' = '1', 'end' = '2000001');
CREATE TABLE request_ids WITH ('connector' = 'range', 'end' = '30000000');

CREATE TABLE pages WITH ('connector' = 'filesystem', 'path' = '${data}/input/pages', 'format' = 'parquet') AS
SELECT '/section-' || CAST(MOD(id, 97) AS VARCHAR) || '/' || LEFT(MD5(CAST(id AS VARCHAR)), 12 + CAST(MOD(id, 20) AS INTEGER)) AS page_path,
       'Título ' || MD5(CAST(-id AS VARCHAR)) AS title,
       'author.' || CAST(MOD(id * 7919, 50021) AS VARCHAR) || '@example.com' AS author
FROM page_ids;

CREATE VIEW draws AS
SELECT id,
       CAST(FLOOR(POWER(2000000, BITAND(HASH64(id, 1), 1073741823) / 1073741824e0)) AS BIGINT) AS page_id,
       MOD(BITAND(HASH64(id, 2), 1073741823), 4000000) AS session_id,
       MOD(BITAND(HASH64(id, 3), 1073741823), 1000) AS campaign_id
FROM request_ids;

CREATE TABLE requests WITH ('connector' = 'filesystem', 'path' = '${data}/input/requests', 'format' = 'parquet') AS
SELECT id AS request_id,
       MD5(CAST(session_id AS VARCHAR)) AS session_token,
       'https://www.example.com/section-' || CAST(MOD(page_id, 97) AS VARCHAR) || '/'
         || LEFT(MD5(CAST(page_id AS VARCHAR)), 12 + CAST(MOD(page_id, 20) AS INTEGER))
         || CASE WHEN campaign_id < 300 THEN '?campaign=Spring-' || CAST(campaign_id AS VARCHAR) ELSE '' END AS url,
       'Mozilla/5.0 (' || CASE MOD(session_id, 3) WHEN 0 THEN 'X11; Linux x86_64' WHEN 1 THEN 'Windows NT 10.0' ELSE 'iPhone' END || ') '
         || CASE WHEN MOD(session_id, 23) = 0 THEN 'ExampleBot' WHEN MOD(session_id, 2) = 0 THEN 'Firefox' ELSE 'Chrome' END
         || '/' || CAST(90 + MOD(session_id, 41) AS VARCHAR) || '.0' AS user_agent
FROM draws;
