-- Readings from the heating and cooling equipment of many buildings, 2025.
-- A DuckDB script. Replace {rows} (readings) and {seed}. Every value is a function of (row, seed).

CREATE MACRO uniform(i, salt) AS ((hash(xor(hash(i::BIGINT), hash(salt || '/{seed}'))) >> 11)::BIGINT + 0.5::DOUBLE) / 9007199254740992::DOUBLE;
CREATE MACRO normal(i, salt)  AS sqrt(-2 * ln(uniform(i, salt))) * cos(2 * pi() * uniform(i, salt || '2'));
CREATE MACRO pick(i, salt, n) AS 1 + floor(n * uniform(i, salt))::BIGINT;  -- 1..n, evenly
-- 1..n, share about 1/(rank + flat): the larger `flat`, the less the first few stand out.
CREATE MACRO zipf(i, salt, n, flat) AS least(floor((flat + 1) * pow((n + flat + 1) / (flat + 1), uniform(i, salt)) - flat), n)::BIGINT;
CREATE MACRO shuffled(k, n) AS 1 + (k * 2147483647) % n;  -- a permutation of 1..n, so that an id does not tell its rank
-- Keeps order, but crowds days x together near `peak` of every period.
CREATE MACRO crowd(x, period, peak, depth) AS x - depth * period / (2 * pi()) * (sin(2 * pi() * (x - peak) / period) + sin(2 * pi() * peak / period));
CREATE MACRO moment(d) AS TIMESTAMP '2025-01-01' + to_seconds(floor(d * 86400)::BIGINT);

CREATE MACRO n_readings() AS greatest({rows}::BIGINT, 1000);
CREATE MACRO n_devices()  AS greatest({rows}::BIGINT // 500, 200);
CREATE MACRO n_sites()    AS greatest(n_devices() // 25, 60);
CREATE MACRO serial_of(v) AS 'DV-' || lpad(hex((v * 2654435761) % 4294967296), 8, '0');
CREATE MACRO site_of(v)   AS zipf(v, 'site', n_sites(), 5);
CREATE MACRO kind_of(v)   AS zipf(v, 'kind', 6, 0);
CREATE MACRO region_of(r) AS ['Northeast', 'Southeast', 'Midwest', 'Texas', 'California', 'Northwest'][r];
CREATE MACRO is_flaky(v)  AS uniform(v, 'flaky') < 0.02;

CREATE TEMP TABLE ids AS SELECT i FROM range(n_readings()) r(i);

CREATE TABLE sites AS
SELECT s::INTEGER AS site_id, 'Site ' || s AS site_name, region_of(zipf(s, 'region', 6, 3)) AS region,
       ['office', 'shop', 'warehouse', 'hospital', 'data centre'][zipf(s, 'use', 5, 1)] AS site_type
FROM range(1, n_sites() + 1) r(s);

CREATE TABLE power_prices AS
SELECT region_of(r) AS region, DATE '2025-01-01' + d::INTEGER AS price_date,
       ([0.19, 0.11, 0.12, 0.10, 0.24, 0.09][r] * exp(0.12 * normal(d * 10 + r, 'price')) * CASE WHEN uniform(d * 10 + r, 'spike') < 0.01 THEN 4 ELSE 1 END)::DECIMAL(8, 4) AS price_per_kwh
FROM range(1, 7) a(r), range(365) b(d);

-- 70% of the fleet is there on the first day; the rest is installed through the year.
CREATE TABLE devices AS
SELECT serial_of(v) AS device_id, site_of(v)::INTEGER AS site_id,
       ['fan coil', 'pump', 'air handler', 'heat pump', 'boiler', 'chiller'][kind_of(v)] AS device_type,
       CASE WHEN uniform(v, 'no vendor') >= 0.03 THEN ['Aerol', 'Brisa', 'Calor', 'Dynatherm', 'Everflow'][zipf(v, 'vendor', 5, 1)] END AS vendor,
       DATE '2025-01-01' + (CASE WHEN v <= 0.7 * n_devices() THEN -pick(v, 'age', 2500) ELSE floor(365 * ((v - 1) / n_devices() - 0.7) / 0.3) END)::INTEGER AS installed_on
FROM range(1, n_devices() + 1) r(v);

-- A tenth of the devices report about four times as often, and 4% fall silent. 2% are flaky. Firmware 3.0 rolls out
-- from June and has more faults until 3.1 replaces it. A few temperatures are a sensor's 255.
CREATE TABLE readings AS
SELECT serial_of(v) AS device_id, moment(d) AS read_at, firmware, status,
       CASE WHEN status <> 'fault' THEN ([0.4, 2.5, 7, 5, 18, 60][kind] * exp(0.5 * normal(v, 'size') + 0.3 * normal(i, 'load'))
            * (1 + [0.1, 0, 0.2, -0.4, -0.8, 0.7][kind] * summer) * (1 - 0.35 * cos(2 * pi() * d)) * CASE WHEN (d + 2) % 7 >= 5 THEN 0.7 ELSE 1 END)::DECIMAL(10, 3) END AS energy_kwh,
       CASE WHEN uniform(i, 'sensor') < 0.015 THEN NULL WHEN uniform(i, 'sensor') > 0.9998 THEN 255
            ELSE round([24, 38, 27, 42, 66, 33][kind] + 4 * summer + 3 * normal(v, 'bias') + 2.5 * normal(i, 'temp') + CASE status WHEN 'ok' THEN 0 ELSE 9 END, 1) END AS temperature_c,
       CASE WHEN kind IN (2, 3, 6) THEN round((1.5 + 0.4 * d / 365) * exp(0.4 * normal(i, 'shake')) * CASE WHEN is_flaky(v) THEN 3 ELSE 1 END, 2) END AS vibration_mm_s,
       (-88 + 35 * uniform(v, 'radio') + 8 * uniform(i, 'radio2'))::INTEGER AS signal_dbm
FROM (SELECT *, CASE WHEN trouble < 0.005 THEN 'fault' WHEN trouble < 0.03 THEN 'warning' ELSE 'ok' END AS status
      FROM (SELECT *, uniform(i, 'status') / CASE WHEN is_flaky(v) THEN 12 ELSE 1 END / CASE firmware WHEN '3.0' THEN 1.8 ELSE 1 END AS trouble
            FROM (SELECT *, kind_of(v) AS kind, cos(2 * pi() * (d - 200) / 365) AS summer,
                         CASE WHEN d > 250 + 170 * uniform(v, 'update') THEN '3.1' WHEN d > 151 + 250 * uniform(v, 'update') THEN '3.0' ELSE '2.8' END AS firmware
                  FROM (SELECT i, d, CASE WHEN uniform(i, 'chatty') < 0.23 OR (w % 10 <> 1 AND uniform(w, 'dies') * 25 < d / 365)
                                          THEN 1 + 10 * floor(uniform(i, 'which') * (fleet // 10))::BIGINT ELSE w END AS v
                        FROM (SELECT *, pick(i, 'device', fleet) AS w
                              FROM (SELECT *, floor(n_devices() * (0.7 + 0.3 * d / 365))::BIGINT AS fleet
                                    FROM (SELECT i, 365 * (sqrt(0.49 + 0.51 * i / n_readings()) - 0.7) / 0.3 AS d FROM ids)))))));

-- About one fault in ten leads to a ticket.
CREATE TABLE tickets AS
SELECT k AS ticket_id, device_id, read_at AS opened_at, ['low', 'medium', 'high', 'critical'][zipf(k, 'severity', 4, 0)] AS severity,
       CASE WHEN uniform(k, 'warranty') >= 0.25 THEN (280 * exp(1.1 * normal(k, 'repair')))::DECIMAL(10, 2) END AS repair_cost
FROM (SELECT row_number() OVER (ORDER BY read_at, device_id) AS k, device_id, read_at FROM readings WHERE status = 'fault')
WHERE uniform(k, 'ticket') < 0.1;

DROP TABLE ids;
