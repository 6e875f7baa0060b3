-- Turns register readings into consumption, prices it by the hour, and charges each meter for its share of its feeder's peak.
CREATE VIEW consumption AS
SELECT r.meter_id, m.feeder_id, m.plan_name, r.reading_time, r.watt_hours
FROM (SELECT meter_id, reading_time,
             total_watt_hours - LAG(total_watt_hours) OVER (PARTITION BY meter_id ORDER BY reading_time) AS watt_hours
      FROM readings) r
JOIN meters m ON r.meter_id = m.meter_id
WHERE r.watt_hours IS NOT NULL;

CREATE VIEW out_peaks AS
SELECT feeder_id, reading_time, watt_hours
FROM (SELECT feeder_id, reading_time, CAST(SUM(watt_hours) AS BIGINT) AS watt_hours,
             ROW_NUMBER() OVER (PARTITION BY feeder_id ORDER BY SUM(watt_hours) DESC, reading_time) AS load_rank
      FROM consumption GROUP BY feeder_id, reading_time) t
WHERE load_rank <= 3;

CREATE VIEW energy_charges AS
SELECT c.meter_id, CAST(c.reading_time AS DATE) AS reading_date, CAST(SUM(c.watt_hours * p.price) AS BIGINT) AS charge,
       MAX(c.watt_hours) AS max_watt_hours
FROM consumption c JOIN prices p ON c.plan_name = p.plan_name AND EXTRACT(HOUR FROM c.reading_time) = p.hour_of_day
GROUP BY c.meter_id, CAST(c.reading_time AS DATE);

CREATE VIEW out_bills AS
SELECT e.meter_id, e.charge, e.max_daily_charge, COALESCE(d.peak_watt_hours, 0) AS peak_watt_hours
FROM (SELECT meter_id, CAST(SUM(charge) AS BIGINT) AS charge, MAX(charge) AS max_daily_charge
      FROM energy_charges GROUP BY meter_id) e
LEFT JOIN (SELECT c.meter_id, CAST(SUM(c.watt_hours) AS BIGINT) AS peak_watt_hours
           FROM consumption c JOIN out_peaks p ON c.feeder_id = p.feeder_id AND c.reading_time = p.reading_time
           GROUP BY c.meter_id) d ON e.meter_id = d.meter_id;
