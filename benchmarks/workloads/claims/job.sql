-- Applies each member's deductible to the claims in order, totals the payments, and finds providers who bill more than their peers.
CREATE VIEW claim_totals AS
SELECT c.claim_id, c.member_id, c.provider_id, c.service_date, COUNT(l.denial_reason) AS denied_count,
       SUM(CASE WHEN l.denial_reason IS NULL THEN l.billed_amount ELSE 0 END) AS allowed_amount
FROM claims c JOIN claim_lines l ON c.claim_id = l.claim_id
GROUP BY c.claim_id, c.member_id, c.provider_id, c.service_date;

CREATE VIEW payments AS
SELECT t.member_id, t.provider_id, t.service_date, t.denied_count, m.plan_name,
       LEAST(t.allowed_amount, GREATEST(0, SUM(t.allowed_amount) OVER (PARTITION BY t.member_id ORDER BY t.service_date, t.claim_id)
                                             - m.deductible)) AS paid_amount
FROM claim_totals t JOIN members m ON t.member_id = m.member_id;

CREATE VIEW out_plan_months AS
SELECT plan_name, EXTRACT(MONTH FROM service_date) AS service_month, COUNT(DISTINCT member_id) AS member_count,
       CAST(SUM(paid_amount) AS DECIMAL(18, 2)) AS paid_amount
FROM payments
GROUP BY plan_name, EXTRACT(MONTH FROM service_date);

CREATE VIEW out_remittances AS
SELECT v.provider_name, COUNT(*) AS claim_count, CAST(SUM(p.denied_count) AS BIGINT) AS denied_count,
       CAST(SUM(p.paid_amount) AS DECIMAL(18, 2)) AS paid_amount
FROM payments p JOIN providers v ON p.provider_id = v.provider_id
GROUP BY v.provider_name;

CREATE VIEW provider_procedures AS
SELECT v.provider_id, v.specialty, l.procedure_code, SUM(l.unit_count) AS unit_count, SUM(l.billed_amount) AS billed_amount
FROM claim_lines l JOIN claims c ON l.claim_id = c.claim_id JOIN providers v ON c.provider_id = v.provider_id
WHERE c.service_date >= DATE '2026-10-01'
GROUP BY v.provider_id, v.specialty, l.procedure_code;

CREATE VIEW out_outliers AS
SELECT p.provider_id, p.procedure_code, CAST(p.billed_amount AS DECIMAL(18, 2)) AS billed_amount
FROM provider_procedures p
JOIN (SELECT specialty, procedure_code, SUM(unit_count) AS unit_count, SUM(billed_amount) AS billed_amount
      FROM provider_procedures GROUP BY specialty, procedure_code) s
  ON p.specialty = s.specialty AND p.procedure_code = s.procedure_code
WHERE p.unit_count >= 10
  AND CAST(p.billed_amount * 100 AS BIGINT) * s.unit_count * 2 > CAST(s.billed_amount * 100 AS BIGINT) * p.unit_count * 3;
