-- 60 million lines of 15 million insurance claims, 3 million members and 100,000 providers. Low member and provider ids are the most frequent.
CREATE TABLE line_ids WITH ('connector' = 'range', 'end' = '60000000');
CREATE TABLE claim_ids WITH ('connector' = 'range', 'end' = '15000000');
CREATE TABLE member_ids WITH ('connector' = 'range', 'end' = '3000000');
CREATE TABLE provider_ids WITH ('connector' = 'range', 'end' = '100000');

CREATE TABLE claim_lines WITH ('connector' = 'filesystem', 'path' = '${data}/input/claim_lines', 'format' = 'parquet') AS
SELECT MOD(BITAND(HASH64(id, 1), 1073741823), 15000000) AS claim_id,
       'P' || CAST(CAST(FLOOR(4999 * POWER(BITAND(HASH64(id, 2), 1073741823) / 1073741824e0, 4)) AS INTEGER) AS VARCHAR) AS procedure_code,
       CAST(1 + BITAND(HASH64(id, 3), 3) AS INTEGER) AS unit_count,
       CAST(BITAND(HASH64(id, 4), 131071) * 0.01 AS DECIMAL(10, 2)) AS billed_amount,
       CASE BITAND(HASH64(id, 5), 31) WHEN 0 THEN 'duplicate' WHEN 1 THEN 'not covered' END AS denial_reason
FROM line_ids;

CREATE TABLE claims WITH ('connector' = 'filesystem', 'path' = '${data}/input/claims', 'format' = 'parquet') AS
SELECT id AS claim_id, CAST(FLOOR(2999999 * POWER(BITAND(HASH64(id, 6), 1073741823) / 1073741824e0, 2)) AS BIGINT) AS member_id,
       CAST(FLOOR(99999 * POWER(BITAND(HASH64(id, 7), 1073741823) / 1073741824e0, 5)) AS INTEGER) AS provider_id,
       TIMESTAMPADD(DAY, MOD(BITAND(HASH64(id, 8), 1073741823), 365), DATE '2026-01-01') AS service_date
FROM claim_ids;

CREATE TABLE members WITH ('connector' = 'filesystem', 'path' = '${data}/input/members', 'format' = 'parquet') AS
SELECT id AS member_id, 'plan-' || CAST(BITAND(HASH64(id, 9), 31) AS VARCHAR) AS plan_name,
       CAST(500 * (1 + BITAND(HASH64(id, 10), 7)) AS DECIMAL(10, 2)) AS deductible
FROM member_ids;

CREATE TABLE providers WITH ('connector' = 'filesystem', 'path' = '${data}/input/providers', 'format' = 'parquet') AS
SELECT CAST(id AS INTEGER) AS provider_id, 'Clinic ' || TO_HEX(HASH64(id, 11)) AS provider_name,
       'specialty-' || CAST(BITAND(HASH64(id, 12), 63) AS VARCHAR) AS specialty
FROM provider_ids;
