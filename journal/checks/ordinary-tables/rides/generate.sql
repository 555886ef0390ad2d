-- A ride-hailing service in 20 cities, 2025.
-- A DuckDB script. Replace {rows} (trips) and {seed}. Every value is a function of (row, seed).

CREATE MACRO uniform(i, salt) AS ((hash(xor(hash(i::BIGINT), hash(salt || '/{seed}'))) >> 11)::BIGINT + 0.5::DOUBLE) / 9007199254740992::DOUBLE;
CREATE MACRO normal(i, salt)  AS sqrt(-2 * ln(uniform(i, salt))) * cos(2 * pi() * uniform(i, salt || '2'));
CREATE MACRO pick(i, salt, n) AS 1 + floor(n * uniform(i, salt))::BIGINT;  -- 1..n, evenly
-- 1..n, share about 1/(rank + flat): the larger `flat`, the less the first few stand out.
CREATE MACRO zipf(i, salt, n, flat) AS least(floor((flat + 1) * pow((n + flat + 1) / (flat + 1), uniform(i, salt)) - flat), n)::BIGINT;
CREATE MACRO shuffled(k, n) AS 1 + (k * 2147483647) % n;  -- a permutation of 1..n, so that an id does not tell its rank
-- Keeps order, but crowds days x together near `peak` of every period.
CREATE MACRO crowd(x, period, peak, depth) AS x - depth * period / (2 * pi()) * (sin(2 * pi() * (x - peak) / period) + sin(2 * pi() * peak / period));
CREATE MACRO moment(d) AS TIMESTAMP '2025-01-01' + to_seconds(floor(d * 86400)::BIGINT);

CREATE MACRO n_trips()   AS greatest({rows}::BIGINT, 1000);
CREATE MACRO n_riders()  AS greatest({rows}::BIGINT // 15, 1000);
CREATE MACRO n_drivers() AS greatest({rows}::BIGINT // 250, 400);
-- People are dealt out to cities by the last two digits of their id; the largest city has about a fifth of them.
CREATE MACRO city_of(id) AS floor(2 * pow(11, (id % 100) / 100) - 1)::INTEGER;

CREATE TEMP TABLE ids AS SELECT i FROM range(1, n_trips() + 1) r(i);

CREATE TABLE cities AS
SELECT c::INTEGER AS city_id,
       ['New York', 'Los Angeles', 'Chicago', 'Miami', 'San Francisco', 'Boston', 'Atlanta', 'Houston', 'Seattle', 'Dallas', 'Denver', 'Phoenix',
        'Austin', 'Las Vegas', 'San Diego', 'Nashville', 'Portland', 'Detroit', 'Tampa', 'Raleigh'][c] AS city
FROM range(1, 21) r(c);

-- A zone's number is unique only within its city.
CREATE TABLE zones AS
SELECT c::INTEGER AS city_id, z::INTEGER AS zone_no,
       CASE WHEN z = 3 THEN 'airport' WHEN z <= 6 THEN 'downtown' ELSE ['residential', 'commercial', 'nightlife', 'campus'][zipf(c * 100 + z, 'zone', 4, 0)] END AS zone_type
FROM range(1, 21) a(c), range(1, 81) b(z);

CREATE TABLE riders AS
SELECT i AS rider_id, city_of(i) AS home_city_id,
       CASE WHEN uniform(i, 'plan') < 0.06 THEN 'business' WHEN uniform(i, 'plan') < 0.2 THEN 'pass' ELSE 'standard' END AS plan,
       CASE WHEN uniform(i, 'untracked') >= 0.15 THEN ['organic', 'referral', 'paid social', 'partner'][zipf(i, 'source', 4, 1)] END AS signup_source
FROM ids WHERE i <= n_riders();

CREATE TABLE drivers AS
SELECT v::INTEGER AS driver_id, city_of(v) AS city_id, ['petrol', 'hybrid', 'electric'][zipf(v, 'fuel', 3, 0)] AS fuel_type,
       CASE WHEN uniform(v, 'fleet') < 0.2 THEN 'Fleet ' || zipf(v, 'which fleet', 30, 1) END AS fleet,
       (0.18 + 0.1 * uniform(v, 'commission'))::DECIMAL(4, 3) AS commission_rate
FROM range((n_drivers() // 100 + 1) * 100) r(v);

-- Busiest on Friday and Saturday evenings; storm days surge. The working drivers turn over through the year.
-- A trip that found no driver has none, and only a completed trip has a distance and a fare.
CREATE TABLE trips AS
SELECT t AS trip_id, rider AS rider_id,
       CASE WHEN status <> 'no driver' THEN (100 * floor((n_drivers() // 100) * (0.7 * pow(uniform(t, 'driver'), 1.8) + 0.3 * d / 365)) + place)::INTEGER END AS driver_id,
       city_of(place) AS city_id, zone::INTEGER AS pickup_zone, zipf(t, 'to', 80, 4)::INTEGER AS dropoff_zone,
       moment(d) AS requested_at, ['standard', 'shared', 'xl', 'premium'][product] AS product, status, surge::DECIMAL(3, 1) AS surge,
       CASE WHEN status <> 'no driver' THEN ((150 + 2.5 * zone) * surge * exp(0.55 * normal(t, 'wait')))::INTEGER END AS wait_s,
       CASE WHEN status = 'completed' THEN round(km, 2) END AS distance_km,
       CASE WHEN status = 'completed' THEN ((4 + 1.5 * km) * [1, 0.7, 1.5, 2.4][product] * surge * (1.25 - 0.02 * city_of(place)) * (1 + 0.05 * d / 365))::DECIMAL(10, 2) END AS fare
FROM (SELECT *, least(CASE WHEN zone = 3 THEN 22 * exp(0.4 * normal(t, 'km')) ELSE 4.8 * exp(0.8 * normal(t, 'km')) END, 400) AS km,
             CASE WHEN uniform(t, 'status') < 0.02 * surge * surge THEN 'no driver' WHEN uniform(t, 'status') > 1 - 0.07 * surge THEN 'cancelled' ELSE 'completed' END AS status
      FROM (SELECT *, zipf(t, 'from', 80, 4) AS zone, zipf(t, 'product', 4, -0.75) AS product,
                   CASE WHEN uniform(t, 'surging') < CASE WHEN uniform(floor(d) * 100 + city_of(place), 'storm') < 0.03 THEN 0.7 WHEN d % 1 > 0.7 THEN 0.25 ELSE 0.08 END
                        THEN round(least(1.1 - 0.4 * ln(uniform(t, 'surge')), 4), 1) ELSE 1 END AS surge
            FROM (SELECT t, rider, crowd(crowd(d0, 7, 3.1, 0.22), 1, 0.68, 0.55) AS d,
                         CASE WHEN uniform(t, 'travelling') < 0.07 THEN pick(t, 'where', 100) - 1 ELSE rider % 100 END AS place
                  FROM (SELECT i AS t, 364 * pow((i - 1) / n_trips(), 0.9) AS d0,
                               shuffled(zipf(i, 'rider', n_riders(), n_riders() / 150), n_riders()) AS rider FROM ids))));

-- The billing system's row for each completed trip, and for the cancellations that drew a fee.
CREATE TABLE charges AS
SELECT 5000000000 + trip_id * 3 AS charge_id, trip_id, requested_at + to_seconds((wait_s + 130 * coalesce(distance_km, 0))::BIGINT) AS charged_at,
       ['card', 'wallet', 'paypal', 'voucher'][zipf(rider_id, 'method', 4, -0.5)] AS method,
       coalesce(fare, 5)::DECIMAL(10, 2) AS amount,
       (CASE WHEN fare IS NOT NULL AND uniform(trip_id, 'tips') < 0.7 * uniform(rider_id, 'generous') THEN fare * 0.16 * exp(0.45 * normal(trip_id, 'tip')) ELSE 0 END)::DECIMAL(10, 2) AS tip,
       (CASE WHEN fare IS NOT NULL AND uniform(trip_id, 'promo') < 0.16 - 0.08 * trip_id / n_trips() THEN least(fare * 0.3, 10) ELSE 0 END)::DECIMAL(10, 2) AS promo,
       CASE WHEN uniform(trip_id, 'refund') < 0.012 THEN coalesce(fare, 5)::DECIMAL(10, 2) END AS refunded
FROM trips WHERE status = 'completed' OR (status = 'cancelled' AND uniform(trip_id, 'fee') < 0.3);

CREATE TABLE ratings AS
SELECT trip_id, driver_id, requested_at + to_minutes(30 + zipf(trip_id, 'when', 2000, 5)) AS rated_at,
       (CASE WHEN uniform(trip_id, 'unhappy') < 0.06 + 0.25 * pow(uniform(driver_id, 'manner'), 3) + wait_s / 5000 THEN 5 - zipf(trip_id, 'stars', 4, 0) ELSE 5 END)::INTEGER AS stars
FROM trips WHERE status = 'completed' AND uniform(trip_id, 'rated') < 0.45;

DROP TABLE ids;
