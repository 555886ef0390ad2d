-- A card issuer's transactions, 2024 and 2025.
-- A DuckDB script. Replace {rows} (transactions) and {seed}. Every value is a function of (row, seed).

CREATE MACRO uniform(i, salt) AS ((hash(xor(hash(i::BIGINT), hash(salt || '/{seed}'))) >> 11)::BIGINT + 0.5::DOUBLE) / 9007199254740992::DOUBLE;
CREATE MACRO normal(i, salt)  AS sqrt(-2 * ln(uniform(i, salt))) * cos(2 * pi() * uniform(i, salt || '2'));
CREATE MACRO pick(i, salt, n) AS 1 + floor(n * uniform(i, salt))::BIGINT;  -- 1..n, evenly
-- 1..n, share about 1/(rank + flat): the larger `flat`, the less the first few stand out.
CREATE MACRO zipf(i, salt, n, flat) AS least(floor((flat + 1) * pow((n + flat + 1) / (flat + 1), uniform(i, salt)) - flat), n)::BIGINT;
CREATE MACRO shuffled(k, n) AS 1 + (k * 2147483647) % n;  -- a permutation of 1..n, so that an id does not tell its rank
-- Keeps order, but crowds days x together near `peak` of every period.
CREATE MACRO crowd(x, period, peak, depth) AS x - depth * period / (2 * pi()) * (sin(2 * pi() * (x - peak) / period) + sin(2 * pi() * peak / period));
CREATE MACRO moment(d) AS TIMESTAMP '2024-01-01' + to_seconds(floor(d * 86400)::BIGINT);

CREATE MACRO n_txns()      AS greatest({rows}::BIGINT, 1000);
CREATE MACRO n_accounts()  AS greatest({rows}::BIGINT // 60, 500);
CREATE MACRO n_merchants() AS greatest({rows}::BIGINT // 150, 500);
CREATE MACRO merchant_key(m) AS 'mer_' || lpad(hex((m * 2654435761) % 4294967296), 8, '0');
CREATE MACRO category_of(m)  AS zipf(m, 'category', 12, 2);
CREATE MACRO country_of(m)   AS CASE WHEN uniform(m, 'abroad') < 0.85 THEN 1 ELSE 1 + zipf(m, 'country', 7, 1) END;
CREATE MACRO segment_of(a)   AS CASE WHEN uniform(a, 'segment') < 0.7 THEN 1 WHEN uniform(a, 'segment') < 0.9 THEN 2 WHEN uniform(a, 'segment') < 0.99 THEN 3 ELSE 4 END;
CREATE MACRO risk_of(a)      AS zipf(a, 'risk', 5, 1);
CREATE MACRO currency_of(c)  AS ['USD', 'CAD', 'GBP', 'EUR', 'MXN', 'JPY', 'AUD', 'INR'][c];
CREATE MACRO rate_of(c)      AS [1, 0.73, 1.28, 1.09, 0.055, 0.0067, 0.66, 0.012][c]::DOUBLE;

CREATE TEMP TABLE ids AS SELECT i FROM range(1, n_txns() + 1) r(i);

CREATE TABLE fx_rates AS
SELECT currency_of(c) AS currency, DATE '2024-01-01' + d::INTEGER AS rate_date,
       (rate_of(c) * CASE WHEN c = 1 THEN 1 ELSE 1 + 0.05 * sin(d / 90 + c) + 0.004 * normal(d * 10 + c, 'fx') END)::DECIMAL(12, 6) AS usd_rate
FROM range(1, 9) a(c), range(732) b(d);

CREATE TABLE merchants AS
SELECT merchant_key(m) AS merchant_id,
       ['groceries', 'restaurants', 'fuel', 'general retail', 'digital goods', 'transport', 'health', 'utilities', 'hotels', 'electronics', 'airlines', 'wholesale'][category_of(m)] AS category,
       ['US', 'CA', 'GB', 'DE', 'MX', 'JP', 'AU', 'IN'][country_of(m)] AS country,
       (0.011 + 0.014 * uniform(m, 'rate'))::DECIMAL(5, 4) AS interchange_rate
FROM range(1, n_merchants() + 1) r(m);

CREATE TABLE accounts AS
SELECT a AS account_id, ['consumer', 'premium', 'small business', 'corporate'][segment_of(a)] AS segment,
       CASE WHEN uniform(a, 'unscored') >= 0.05 THEN ['A', 'B', 'C', 'D', 'E'][risk_of(a)] END AS risk_grade,
       DATE '2023-12-31' - zipf(a, 'opened', 4000, 500)::INTEGER AS opened_on,
       (round(40 * segment_of(a) * exp(0.6 * normal(a, 'limit'))) * 100)::INTEGER AS credit_limit
FROM range(1, n_accounts() + 1) r(a);

-- Amounts are in the merchant's currency, and refunds are negative. 40% of spending is at an account's few regular
-- merchants. One account in eight goes quiet at some point. Online grows.
CREATE TABLE transactions AS
SELECT t AS txn_id, a AS account_id, merchant_key(m) AS merchant_id,
       moment(crowd(crowd(d, 7, 4.6, 0.15), 1, 0.58, 0.65)) AS created_at,
       CASE WHEN refund THEN 'refund' ELSE 'purchase' END AS txn_type,
       CASE WHEN online THEN 'online' WHEN uniform(t, 'tap') < 0.5 + 0.25 * t / n_txns() THEN 'contactless' ELSE 'chip' END AS entry_mode,
       CASE WHEN declined THEN 'declined' ELSE 'approved' END AS status,
       CASE WHEN declined THEN ['insufficient funds', 'suspected fraud', 'bad cvv', 'expired card', 'over limit'][zipf(t, 'why', 5, 0)] END AS decline_reason,
       currency_of(country) AS currency,
       (CASE WHEN refund THEN -1 ELSE 1 END * least(usd, 250000) / rate_of(country))::DECIMAL(14, 2) AS amount
FROM (SELECT *, NOT refund AND uniform(t, 'declined') < (0.01 + 0.012 * risk_of(a)) * CASE WHEN online THEN 2 ELSE 1 END * CASE WHEN usd > 500 THEN 1.8 ELSE 1 END AS declined
      FROM (SELECT *, country_of(m) AS country,
                   category IN (5, 8, 11) OR uniform(t, 'online') < 0.15 + 0.1 * t / n_txns() AS online,
                   uniform(t, 'refund') < CASE WHEN category IN (4, 9, 10, 11) THEN 0.07 ELSE 0.01 END AS refund,
                   0.5 + [32, 22, 36, 40, 10, 14, 45, 95, 210, 130, 320, 380][category] * [1, 1.4, 2.2, 5][segment_of(a)] * (1 + 0.07 * t / n_txns())
                       * exp(0.35 * normal(m, 'ticket') + 0.85 * normal(t, 'amount')) AS usd
            FROM (SELECT *, category_of(m) AS category
                  FROM (SELECT *, zipf(CASE WHEN uniform(t, 'regular') < 0.4 THEN -(a * 8 + t % 6) ELSE t END, 'merchant', n_merchants(), 3) AS m
                        FROM (SELECT t, d, CASE WHEN uniform(holder, 'leaves') * 8 < t / n_txns() THEN pick(t, 'instead', n_accounts()) ELSE holder END AS a
                              FROM (SELECT i AS t, crowd(730.3 * pow((i - 1) / n_txns(), 0.92), 365.5, 340, 0.18) AS d,
                                           shuffled(zipf(i, 'account', n_accounts(), n_accounts() / 40), n_accounts()) AS holder FROM ids))))));

-- One merchant in fifty draws eight times the disputes.
CREATE TABLE disputes AS
SELECT * FROM (
  SELECT txn_id * 7 + 100000 AS dispute_id, txn_id, created_at + to_days(zipf(txn_id, 'after', 90, 10)::INTEGER) AS opened_at,
         ['fraud', 'not received', 'not as described', 'duplicate', 'cancelled subscription'][zipf(txn_id, 'reason', 5, 0)] AS reason,
         CASE WHEN created_at < DATE '2025-10-01' THEN ['won', 'lost', 'withdrawn'][zipf(txn_id, 'outcome', 3, 0)] END AS outcome
  FROM transactions
  WHERE status = 'approved' AND txn_type = 'purchase'
    AND uniform(txn_id, 'dispute') < CASE entry_mode WHEN 'online' THEN 0.007 ELSE 0.0012 END * CASE WHEN hash(merchant_id || '/{seed}') % 50 = 0 THEN 8 ELSE 1 END)
WHERE opened_at < DATE '2026-01-01';

DROP TABLE ids;
