-- Settles second-price auctions, pays the sites, and attributes each conversion to the device's last impression of the day before.
CREATE VIEW impressions AS
SELECT a.auction_id, a.device_code, a.auction_time, SPLIT_PART(a.page_url, '/', 3) AS site, w.campaign_id, w.price_micros
FROM (SELECT auction_id, campaign_id,
             LEAD(bid_micros, 1, 100) OVER (PARTITION BY auction_id ORDER BY bid_micros DESC, campaign_id) AS price_micros,
             ROW_NUMBER() OVER (PARTITION BY auction_id ORDER BY bid_micros DESC, campaign_id) AS bid_rank
      FROM bids) w
JOIN auctions a ON w.auction_id = a.auction_id
WHERE w.bid_rank = 1;

CREATE VIEW out_site_payments AS
SELECT site, CAST(auction_time AS DATE) AS auction_date, COUNT(*) AS impression_count, CAST(SUM(price_micros) AS BIGINT) AS price_micros
FROM impressions
GROUP BY site, CAST(auction_time AS DATE);

CREATE VIEW attributions AS
SELECT campaign_id, COUNT(*) AS conversion_count, CAST(SUM(value_cents) AS BIGINT) AS value_cents
FROM (SELECT i.campaign_id, c.value_cents,
             ROW_NUMBER() OVER (PARTITION BY c.conversion_id ORDER BY i.auction_time DESC, i.auction_id) AS recency
      FROM conversions c JOIN impressions i
        ON c.device_code = i.device_code AND i.auction_time BETWEEN c.conversion_time - INTERVAL '1' DAY AND c.conversion_time) t
WHERE recency = 1
GROUP BY campaign_id;

CREATE VIEW out_campaigns AS
SELECT s.campaign_id, s.device_count, s.price_micros, a.conversion_count, a.value_cents
FROM (SELECT campaign_id, COUNT(DISTINCT device_code) AS device_count, CAST(SUM(price_micros) AS BIGINT) AS price_micros
      FROM impressions GROUP BY campaign_id) s
LEFT JOIN attributions a ON s.campaign_id = a.campaign_id;
