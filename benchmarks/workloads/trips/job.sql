-- Computes each driver's daily pay and idle time, the busiest routes of each district, and the riders whose spending has halved.
CREATE VIEW driver_days AS
SELECT driver_id, CAST(pickup_time AS DATE) AS work_date, COUNT(*) AS trip_count, SUM(fare) AS fare,
       SUM(CASE WHEN idle_seconds BETWEEN 0 AND 3600 THEN idle_seconds ELSE 0 END) AS idle_seconds, MIN(star_count) AS min_star_count
FROM (SELECT t.driver_id, t.pickup_time, t.fare, r.star_count,
             TIMESTAMPDIFF(SECOND, LAG(t.dropoff_time) OVER (PARTITION BY t.driver_id ORDER BY t.pickup_time, t.trip_id), t.pickup_time) AS idle_seconds
      FROM trips t LEFT JOIN ratings r ON t.trip_id = r.trip_id) d
GROUP BY driver_id, CAST(pickup_time AS DATE);

CREATE VIEW out_driver_pay AS
SELECT driver_id, COUNT(*) AS day_count, CAST(SUM(idle_seconds) AS BIGINT) AS idle_seconds,
       CAST(SUM(fare * 0.75 + CASE WHEN trip_count >= 10 AND min_star_count >= 4 THEN 20 ELSE 0 END) AS DECIMAL(18, 4)) AS pay
FROM driver_days
GROUP BY driver_id;

CREATE VIEW out_busiest_routes AS
SELECT district, pickup_hour, pickup_zone_id, dropoff_zone_id, trip_count
FROM (SELECT z.district, r.*, RANK() OVER (PARTITION BY z.district, r.pickup_hour ORDER BY r.trip_count DESC) AS route_rank
      FROM (SELECT pickup_zone_id, dropoff_zone_id, EXTRACT(HOUR FROM pickup_time) AS pickup_hour, COUNT(*) AS trip_count
            FROM trips GROUP BY pickup_zone_id, dropoff_zone_id, EXTRACT(HOUR FROM pickup_time)) r
      JOIN zones z ON r.pickup_zone_id = z.zone_id) t
WHERE route_rank <= 5;

CREATE VIEW out_lapsing_riders AS
SELECT a.rider_id, CAST(a.fare AS DECIMAL(18, 2)) AS first_week_fare, CAST(b.fare AS DECIMAL(18, 2)) AS later_fare
FROM (SELECT rider_id, SUM(fare) AS fare FROM trips
      WHERE pickup_time < TIMESTAMP '2026-05-08 00:00:00' AND payment_type <> 'voucher' GROUP BY rider_id HAVING COUNT(*) >= 3) a
LEFT JOIN (SELECT rider_id, SUM(fare) AS fare FROM trips WHERE pickup_time >= TIMESTAMP '2026-05-08 00:00:00' GROUP BY rider_id) b
  ON a.rider_id = b.rider_id
WHERE 2 * COALESCE(b.fare, 0) < a.fare;
