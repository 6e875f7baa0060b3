-- Divides clicks into sessions, then computes a funnel, transitions between categories and retention by cohort.
CREATE VIEW steps AS
SELECT c.click_id, c.visitor_id, c.click_time, c.click_type, p.category, p.price_cents,
       LAG(c.click_time) OVER (PARTITION BY c.visitor_id ORDER BY c.click_time, c.click_id) AS previous_time,
       LAG(p.category) OVER (PARTITION BY c.visitor_id ORDER BY c.click_time, c.click_id) AS previous_category
FROM clicks c JOIN pages p ON c.page_id = p.page_id;

CREATE VIEW sessions AS
SELECT visitor_id, session_number, CAST(MIN(click_time) AS DATE) AS start_date, COUNT(*) AS click_count,
       COUNT(DISTINCT category) AS category_count,
       MIN(CASE WHEN click_type = 'cart' THEN click_time END) AS cart_time,
       MAX(CASE WHEN click_type = 'purchase' THEN click_time END) AS purchase_time,
       SUM(CASE WHEN click_type = 'purchase' THEN price_cents ELSE 0 END) AS revenue_cents
FROM (SELECT s.*, SUM(CASE WHEN click_time <= previous_time + INTERVAL '30' MINUTE THEN 0 ELSE 1 END)
                    OVER (PARTITION BY visitor_id ORDER BY click_time, click_id ROWS UNBOUNDED PRECEDING) AS session_number
      FROM steps s) t
GROUP BY visitor_id, session_number;

CREATE VIEW out_funnel AS
SELECT v.country, v.campaign, COUNT(*) AS session_count, COUNT(s.cart_time) AS cart_count,
       COUNT(CASE WHEN s.purchase_time > s.cart_time THEN 1 END) AS conversion_count,
       MAX(s.category_count) AS max_category_count, CAST(SUM(s.revenue_cents) AS BIGINT) AS revenue_cents
FROM sessions s JOIN visitors v ON s.visitor_id = v.visitor_id
GROUP BY v.country, v.campaign;

CREATE VIEW out_transitions AS
SELECT previous_category, category, COUNT(*) AS click_count
FROM steps
WHERE previous_category <> category
GROUP BY previous_category, category;

CREATE VIEW out_retention AS
SELECT f.first_date, s.start_date, COUNT(DISTINCT s.visitor_id) AS visitor_count
FROM sessions s JOIN (SELECT visitor_id, MIN(start_date) AS first_date FROM sessions GROUP BY visitor_id) f
  ON s.visitor_id = f.visitor_id
GROUP BY f.first_date, s.start_date;
