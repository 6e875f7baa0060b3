-- Divides each paid invoice among the artists that its account played, and finds the favorite genre of accounts whose payment failed.
CREATE VIEW streams AS
SELECT p.account_id, EXTRACT(MONTH FROM p.play_time) AS play_month, t.artist, t.genre, p.played_seconds
FROM plays p JOIN tracks t ON p.track_id = t.track_id
WHERE p.played_seconds >= 30;

CREATE VIEW account_months AS
SELECT account_id, play_month, SUM(played_seconds) AS played_seconds FROM streams GROUP BY account_id, play_month;

CREATE VIEW out_royalties AS
SELECT s.artist, s.play_month, COUNT(*) AS stream_count,
       CAST(SUM(CAST(FLOOR(CAST(700 * i.amount_cents * s.played_seconds AS DOUBLE) / m.played_seconds) AS BIGINT)) AS BIGINT) AS royalty_millicents
FROM streams s
JOIN account_months m ON s.account_id = m.account_id AND s.play_month = m.play_month
JOIN invoices i ON s.account_id = i.account_id AND s.play_month = i.invoice_month
WHERE i.payment_status = 'paid'
GROUP BY s.artist, s.play_month;

CREATE VIEW out_retention_offers AS
SELECT account_id, genre, played_seconds
FROM (SELECT account_id, genre, CAST(SUM(played_seconds) AS BIGINT) AS played_seconds,
             ROW_NUMBER() OVER (PARTITION BY account_id ORDER BY SUM(played_seconds) DESC, genre) AS genre_rank
      FROM streams
      WHERE account_id IN (SELECT account_id FROM invoices WHERE payment_status = 'failed')
      GROUP BY account_id, genre) t
WHERE genre_rank = 1;

CREATE VIEW out_unused_invoices AS
SELECT i.invoice_month, COUNT(*) AS invoice_count, CAST(SUM(i.amount_cents) AS BIGINT) AS amount_cents
FROM invoices i
WHERE NOT EXISTS (SELECT 1 FROM account_months m WHERE m.account_id = i.account_id AND m.play_month = i.invoice_month)
GROUP BY i.invoice_month;
