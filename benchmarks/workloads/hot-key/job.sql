-- A many-to-many join of two large tables, in which one key has 60% of the probe rows.
CREATE VIEW fees AS
SELECT p.payer_id, c.acquirer_id, p.amount_cents * c.fee_basis_points AS fee
FROM payments p LEFT JOIN contracts c ON p.merchant_id = c.merchant_id AND p.amount_cents >= c.min_amount_cents;

CREATE VIEW out_payer_fees AS
SELECT payer_id, COUNT(*) AS row_count, CAST(SUM(fee) AS BIGINT) AS total_fee, MAX(acquirer_id) AS max_acquirer_id
FROM fees
GROUP BY payer_id;
