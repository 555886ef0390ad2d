-- A health insurer: claims, their billed lines, and each member's cover for each plan year, 2023 to 2025.
-- Replace {rows} (claim lines) and {seed}. Claims are numbered as they arrive, often weeks after the care.

CREATE MACRO n_rows()    AS greatest({rows}::BIGINT, 10000);
CREATE MACRO n_claims()  AS n_rows() // 4;
CREATE MACRO n_members() AS n_rows() // 20;
CREATE MACRO uniform(i, salt) AS ((hash(xor(hash(i), hash(salt || '/{seed}'))) >> 11)::BIGINT + 0.5::DOUBLE) / 9007199254740992::DOUBLE;
CREATE MACRO pick(i, salt, n) AS floor(n * uniform(i, salt))::BIGINT;                     -- 0..n-1, evenly
CREATE MACRO zipf(i, salt, n) AS least(floor(pow(n + 1, uniform(i, salt))), n)::BIGINT;   -- 1..n, share about 1/rank
CREATE MACRO spread(i, salt, s) AS pow(1 / uniform(i, salt) - 1, s);                      -- median 1, tail index 1/s
CREATE MACRO claim_no_of(c)  AS 'CLM' || (1000000000 + c);
CREATE MACRO member_id_of(m) AS 'H' || (100000000 + m);
CREATE MACRO received(c) AS DATE '2023-01-01' + (c * 1096 // n_claims())::INTEGER;
CREATE MACRO served(c)   AS received(c) - least(12 * spread(c, 'lag', 0.5), 365)::INTEGER;
CREATE MACRO setting(c)  AS CASE WHEN uniform(c, 'setting') < 0.02 THEN 5 ELSE zipf(c, 'kind', 4) END;
CREATE MACRO denied(c)   AS uniform(c, 'denied') < 0.04 + 0.02 * setting(c);

CREATE TEMP TABLE ids AS SELECT i FROM range(n_rows()) r(i);  -- a table scans in parallel

CREATE TABLE providers AS
SELECT 1400000000 + p AS npi,
       ['family medicine', 'internal medicine', 'radiology', 'orthopedics', 'cardiology', 'pediatrics',
        'psychiatry', 'dermatology', 'oncology', 'neurology'][zipf(p, 'specialty', 10)] AS specialty,
       uniform(p, 'network') < 0.85 AS in_network
FROM range(1, 60001) r(p);

-- One row for each member and plan year; 8% of those years have lapsed. Individual buyers have no employer.
CREATE TABLE coverage AS
SELECT member_id_of(m) AS member_id,
       (2023 + i % 3)::INTEGER AS plan_year,
       ['PPO', 'HMO', 'HDHP', 'EPO'][zipf(m, 'plan', 4)] AS plan_type,
       ['TX', 'FL', 'OH', 'GA', 'NC', 'MI', 'AZ', 'TN', 'IN', 'MO', 'KY', 'NM'][zipf(m, 'state', 12)] AS state,
       CASE WHEN uniform(m, 'individual') >= 0.2 THEN zipf(m, 'employer', 8000)::INTEGER END AS employer_group,
       DATE '1945-01-01' + pick(m, 'born', 27500)::INTEGER AS birth_date
FROM (SELECT i, i // 3 AS m FROM ids WHERE i < 3 * n_members() AND uniform(i, 'lapsed') >= 0.08);

-- A tenth of the members make nearly half of the claims. 2% name no provider, and some a provider not on file.
CREATE TABLE claims AS
SELECT claim_no_of(i) AS claim_no,
       member_id_of(floor(n_members() * pow(uniform(i, 'member'), 3))::BIGINT * 7919 % n_members()) AS member_id,
       year(served(i))::INTEGER AS plan_year,
       CASE WHEN uniform(i, 'no npi') >= 0.02 THEN 1400000000 + zipf(i, 'provider', 66000) END AS npi,
       ['office', 'outpatient', 'lab', 'emergency', 'inpatient'][setting(i)] AS care_setting,
       CASE WHEN denied(i) THEN 'denied' ELSE 'paid' END AS status,
       served(i) AS service_date,
       received(i) AS received_date
FROM ids WHERE i < n_claims() AND uniform(i, 'voided') >= 0.004;

-- The lines of voided claims stay behind. Nothing is paid on a denied claim.
CREATE TABLE claim_lines AS
SELECT i AS line_id,
       claim_no_of(c) AS claim_no,
       (99500 - 11 * code)::VARCHAR AS procedure_code,
       served(c) AS service_date,
       received(c) AS received_date,
       zipf(i, 'units', 6)::SMALLINT AS units,
       billed::DECIMAL(12, 2) AS billed_amount,
       CASE WHEN NOT denied(c) THEN (billed * (0.3 + 0.4 * uniform(i, 'allowed')))::DECIMAL(12, 2) END AS paid_amount
FROM (SELECT *, least([90, 320, 40, 650, 3800][setting(c)] * (0.5 + uniform(code, 'price'))
                      * (1 + 0.2 * i / n_rows()) * spread(c, 'severity', 0.4) * spread(i, 'billed', 0.3), 5e6) AS billed
      FROM (SELECT i, least(i // 4 + pick(i, 'claim', 8), n_claims() - 1) AS c, zipf(i, 'code', 5000) AS code FROM ids));

DROP TABLE ids;
