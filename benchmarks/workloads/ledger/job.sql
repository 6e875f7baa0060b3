-- Reconciles transfers with a bank's statement by a string key, then computes running balances in decimals.
CREATE VIEW out_discrepancies AS
SELECT COALESCE(t.transfer_code, b.transfer_code) AS transfer_code, t.transfer_id, t.amount, b.amount AS bank_amount
FROM transfers t FULL JOIN bank_lines b ON t.transfer_code = b.transfer_code
WHERE t.amount IS DISTINCT FROM b.amount;

CREATE VIEW settled_transfers AS
SELECT t.payer_id, t.payee_id, t.booking_date, t.currency, t.amount * r.rate AS base_amount
FROM transfers t JOIN rates r ON t.currency = r.currency AND t.booking_date = r.rate_date
WHERE NOT EXISTS (SELECT 1 FROM out_discrepancies d WHERE d.transfer_id = t.transfer_id);

CREATE VIEW balances AS
SELECT account_id, booking_date, COUNT(*) AS entry_count,
       SUM(SUM(base_amount)) OVER (PARTITION BY account_id ORDER BY booking_date) AS balance
FROM (SELECT payee_id AS account_id, booking_date, base_amount FROM settled_transfers
      UNION ALL
      SELECT payer_id, booking_date, -base_amount FROM settled_transfers) e
GROUP BY account_id, booking_date;

CREATE VIEW out_overdrafts AS
SELECT account_id, MIN(booking_date) AS first_date, COUNT(*) AS day_count, CAST(MIN(balance) AS DECIMAL(18, 6)) AS min_balance
FROM balances
WHERE balance < -30000
GROUP BY account_id;

CREATE VIEW out_turnover AS
SELECT currency, booking_date, COUNT(*) AS transfer_count, CAST(SUM(base_amount) AS DECIMAL(24, 6)) AS turnover
FROM settled_transfers
GROUP BY ROLLUP (currency, booking_date);
