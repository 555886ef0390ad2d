-- A web shop's click stream, January to June 2025.
-- A DuckDB script. Replace {rows} (events, to within a few percent) and {seed}. Every value is a function of (row, seed).

CREATE MACRO uniform(i, salt) AS ((hash(xor(hash(i::BIGINT), hash(salt || '/{seed}'))) >> 11)::BIGINT + 0.5::DOUBLE) / 9007199254740992::DOUBLE;
CREATE MACRO normal(i, salt)  AS sqrt(-2 * ln(uniform(i, salt))) * cos(2 * pi() * uniform(i, salt || '2'));
CREATE MACRO pick(i, salt, n) AS 1 + floor(n * uniform(i, salt))::BIGINT;  -- 1..n, evenly
-- 1..n, share about 1/(rank + flat): the larger `flat`, the less the first few stand out.
CREATE MACRO zipf(i, salt, n, flat) AS least(floor((flat + 1) * pow((n + flat + 1) / (flat + 1), uniform(i, salt)) - flat), n)::BIGINT;
CREATE MACRO shuffled(k, n) AS 1 + (k * 2147483647) % n;  -- a permutation of 1..n, so that an id does not tell its rank
-- Keeps order, but crowds days x together near `peak` of every period.
CREATE MACRO crowd(x, period, peak, depth) AS x - depth * period / (2 * pi()) * (sin(2 * pi() * (x - peak) / period) + sin(2 * pi() * peak / period));
CREATE MACRO moment(d) AS TIMESTAMP '2025-01-01' + to_seconds(floor(d * 86400)::BIGINT);

CREATE MACRO n_sessions() AS greatest({rows}::BIGINT * 100 // 715, 1000);
CREATE MACRO n_visitors() AS n_sessions() // 2;
CREATE MACRO channel_of(c) AS zipf(c, 'channel', 5, 1);
CREATE MACRO section_of(p) AS CASE WHEN p = 1 THEN 'home' WHEN p = 2 THEN 'search' WHEN p <= 40 THEN 'category' ELSE ['product', 'blog', 'help'][zipf(p, 'section', 3, -0.8)] END;
CREATE MACRO path_of(p)    AS '/' || section_of(p) || '/' || p;

CREATE TEMP TABLE ids AS SELECT i FROM range(1, n_sessions() + 1) r(i);

CREATE TABLE campaigns AS
SELECT c::INTEGER AS campaign_id, 'cmp-' || lpad(c::VARCHAR, 3, '0') AS campaign_name,
       ['paid search', 'paid social', 'email', 'display', 'affiliate'][channel_of(c)] AS channel,
       (0.45 * exp(0.5 * normal(c, 'cpc')))::DECIMAL(8, 2) AS cost_per_click
FROM range(1, 401) r(c);

CREATE TABLE pages AS
SELECT path_of(p) AS page_path, section_of(p) AS section, ['classic', 'redesign'][pick(p, 'template', 2)] AS template FROM range(1, 8001) r(p);

-- The 40% of visitors who have an account.
CREATE TABLE users AS
SELECT i AS visitor_id, ['free', 'plus', 'business'][zipf(i, 'plan', 3, -0.7)] AS plan,
       DATE '2024-12-31' - zipf(i, 'signup', 1800, 200)::INTEGER AS signed_up_on, uniform(i, 'opt in') < 0.45 AS newsletter
FROM ids WHERE i <= n_visitors() AND uniform(i, 'account') < 0.4;

-- 25 bots make 0.4% of sessions and about 7% of events; five of them go undetected. Campaigns come and go.
CREATE TEMP TABLE visits AS
SELECT *, md5(s::VARCHAR || '/{seed}')[1:16] AS session_id,
       CASE WHEN bot THEN 'desktop' WHEN uniform(v, 'device') < 0.56 + 0.06 * s / n_sessions() THEN 'mobile' WHEN uniform(v, 'device') < 0.94 THEN 'desktop' ELSE 'tablet' END AS device,
       (CASE WHEN bot THEN least(ceil(80 * exp(normal(s, 'crawl'))), 5000) WHEN uniform(s, 'bounce') < 0.35 THEN 1
             ELSE least(1 + ceil(5.5 * exp(0.9 * normal(s, 'depth'))), 400) END)::BIGINT AS n
FROM (SELECT s, bot, moment(crowd(crowd(d, 7, 4.5, 0.15), 1, 0.7, 0.6)) AS started_at,
             CASE WHEN bot THEN n_visitors() + zipf(s, 'which bot', 25, 1) ELSE shuffled(zipf(s, 'visitor', n_visitors(), n_visitors() / 100), n_visitors()) END AS v,
             CASE WHEN NOT bot AND uniform(s, 'paid') < 0.42 THEN CASE WHEN uniform(s, 'evergreen') < 0.4 THEN zipf(s, 'campaign', 20, 1) ELSE 20 + 12 * floor(d / 7)::BIGINT + zipf(s, 'campaign', 60, 3) END END AS campaign
      FROM (SELECT i AS s, uniform(i, 'bot') < 0.004 AS bot, crowd(181 * pow((i - 1) / n_sessions(), 0.92), 181, 125, 0.2) AS d FROM ids));

CREATE TABLE sessions AS
SELECT session_id, v AS visitor_id, started_at, campaign::INTEGER AS campaign_id, device,
       CASE WHEN uniform(v, 'no geo') >= 0.03 THEN ['US', 'GB', 'DE', 'CA', 'FR', 'IN', 'AU', 'BR', 'NL', 'ES', 'IT', 'MX', 'JP', 'SE', 'PL'][zipf(v, 'country', 15, -0.3)] END AS country,
       ['A', 'B'][pick(v, 'variant', 2)] AS variant, bot AND v % 5 <> 0 AS is_bot, n::INTEGER AS event_count
FROM visits;

-- A purchase ends a session; it is likelier in long sessions, on desktops, from email, and in variant B.
CREATE TABLE events AS
SELECT k AS event_id, session_id, v AS visitor_id, started_at + to_seconds(floor((j + uniform(k, 'gap')) * CASE WHEN bot THEN 2 ELSE 35 END)::BIGINT) AS event_time,
       event_type, path_of(p) AS page_path,
       CASE WHEN event_type = 'page_view' AND NOT bot AND uniform(k, 'no timing') >= 0.08
            THEN least(CASE device WHEN 'mobile' THEN 1300 ELSE 800 END * (1 - 0.15 * s / n_sessions()) * exp(0.75 * normal(k, 'load') + 0.3 * uniform(p, 'heavy')), 60000)::INTEGER END AS load_ms,
       CASE WHEN event_type = 'purchase' THEN (55 * exp(0.95 * normal(k, 'revenue')))::DECIMAL(12, 2) END AS revenue
FROM (SELECT *, CASE WHEN bot THEN pick(k, 'page', 8000) ELSE zipf(k, 'page', 8000, 0.5) END AS p,
             CASE WHEN j = 0 OR bot THEN 'page_view' WHEN buys AND j = n - 1 THEN 'purchase' WHEN buys AND j = n - 2 THEN 'add_to_cart'
                  ELSE ['page_view', 'click', 'search', 'add_to_cart'][zipf(k, 'type', 4, -0.6)] END AS event_type
      FROM (SELECT *, s * 10000 + j AS k
            FROM (SELECT *, n >= 3 AND uniform(s, 'buys') < 0.03 * ln(n) * CASE device WHEN 'desktop' THEN 1.5 ELSE 0.85 END * (0.92 + 0.08 * pick(v, 'variant', 2))
                                * CASE WHEN campaign IS NULL THEN 1 ELSE [1.2, 0.7, 1.7, 0.4, 1.1][channel_of(campaign)] END AS buys,
                         unnest(range(n)) AS j FROM visits)));

DROP TABLE visits;
DROP TABLE ids;
