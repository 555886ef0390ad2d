-- A job board: candidates apply to employers' postings, 2024 to 2025. Employers pay for sponsored applications and hires.
-- Replace {rows} (applications) and {seed}. Traffic grows, so later months hold more rows.

CREATE MACRO n_rows()       AS greatest({rows}::BIGINT, 10000);
CREATE MACRO n_candidates() AS n_rows() // 5;
CREATE MACRO n_postings()   AS n_rows() // 8;
CREATE MACRO uniform(i, salt) AS ((hash(xor(hash(i), hash(salt || '/{seed}'))) >> 11)::BIGINT + 0.5::DOUBLE) / 9007199254740992::DOUBLE;
CREATE MACRO pick(i, salt, n) AS floor(n * uniform(i, salt))::BIGINT;                     -- 0..n-1, evenly
CREATE MACRO zipf(i, salt, n) AS least(floor(pow(n + 1, uniform(i, salt))), n)::BIGINT;   -- 1..n, share about 1/rank
CREATE MACRO spread(i, salt, s) AS pow(1 / uniform(i, salt) - 1, s);                      -- median 1, tail index 1/s
CREATE MACRO moment(share)      AS TIMESTAMP '2024-01-01' + to_seconds(floor(pow(share, 0.8) * 731 * 86400)::BIGINT);
CREATE MACRO candidate_id_of(c) AS 'cand_' || lower(hex(hash(c)));
CREATE MACRO family(p)          AS zipf(p, 'family', 10);
CREATE MACRO salary(p)          AS [41, 68, 135, 82, 47, 96, 74, 55, 105, 140][family(p)] * 1000 * spread(p, 'salary', 0.2);
CREATE MACRO sponsored(p)       AS uniform(p, 'sponsored') < 0.35;
CREATE MACRO experience(c)      AS zipf(c, 'experience', 35) - 1;

CREATE TEMP TABLE ids AS SELECT i FROM range(n_rows()) r(i);  -- a table scans in parallel

CREATE TABLE employers AS
SELECT e::INTEGER AS employer_id,
       'Employer ' || e AS employer_name,
       CASE WHEN uniform(e, 'unknown') >= 0.06 THEN ['staffing', 'healthcare', 'software', 'hospitality', 'finance',
            'construction', 'education', 'government'][zipf(e, 'industry', 8)] END AS industry,
       CASE WHEN e <= 200 THEN 'enterprise' WHEN e <= 5000 THEN 'mid-market' ELSE 'self-serve' END AS segment
FROM range(1, 50001) r(e);

-- 3% of candidates have had their accounts erased; their applications remain.
CREATE TABLE candidates AS
SELECT candidate_id_of(i) AS candidate_id,
       ['US', 'GB', 'IN', 'CA', 'DE', 'AU', 'FR', 'BR', 'NL', 'IE', 'SG', 'NZ'][zipf(i, 'country', 12)] AS country,
       CASE WHEN uniform(i, 'blank') >= 0.15 THEN ['bachelor', 'secondary', 'master', 'doctorate'][zipf(i, 'degree', 4)] END AS education,
       experience(i)::SMALLINT AS years_experience,
       moment(i / n_candidates())::DATE AS signup_date
FROM ids WHERE i < n_candidates() AND uniform(i, 'erased') >= 0.03;

-- The largest employer has 6% of the postings. 40% of postings state no salary, and 1% were removed as spam.
CREATE TABLE postings AS
SELECT i AS posting_id,
       zipf(i, 'employer', 50000)::INTEGER AS employer_id,
       ['support', 'sales', 'engineering', 'nursing', 'admin', 'finance', 'marketing', 'teaching', 'design', 'legal'][family(i)] AS job_family,
       ['on site', 'hybrid', 'remote'][zipf(i, 'mode', 3)] AS work_mode,
       sponsored(i) AS is_sponsored,
       CASE WHEN uniform(i, 'stated') >= 0.4 THEN round(salary(i), -2)::INTEGER END AS salary_usd,
       moment(i / n_postings()) AS posted_at
FROM ids WHERE i < n_postings() AND uniform(i, 'spam') >= 0.01;

-- 6% of applications go to 500 evergreen postings, and 2% come from 300 mass appliers. Guests (4%) have no candidate.
CREATE TABLE applications AS
SELECT i AS application_id,
       p AS posting_id,
       CASE WHEN uniform(i, 'guest') >= 0.04 THEN candidate_id_of(c) END AS candidate_id,
       moment(i / n_rows()) AS applied_at,
       ['search', 'email alert', 'recommended', 'partner', 'referral'][source] AS source,
       CASE WHEN luck < 0.012 THEN 'hired' WHEN luck < 0.09 THEN 'interviewed' WHEN luck < 0.55 THEN 'rejected' ELSE 'no response' END AS outcome,
       CASE WHEN luck < 0.55 THEN least(70 * spread(i, 'response', 0.6), 4000)::INTEGER END AS response_hours,
       (CASE WHEN sponsored(p) THEN 6 * spread(p, 'bid', 0.45) ELSE 0 END
        + CASE WHEN luck < 0.012 THEN 0.01 * salary(p) ELSE 0 END)::DECIMAL(12, 2) AS revenue_usd
FROM (SELECT *, uniform(i, 'luck') / (0.6 + 0.1 * source + 0.03 * experience(c)) AS luck
      FROM (SELECT i, zipf(i, 'source', 5) AS source,
                   CASE WHEN uniform(i, 'evergreen') < 0.06 THEN least(zipf(i, 'which', 500), i // 8)
                        ELSE greatest(i // 8 - pick(i, 'age', n_postings() // 25), pick(i, 'early', i // 16)) END AS p,
                   CASE WHEN uniform(i, 'mass') < 0.02 THEN least(zipf(i, 'who', 300), i // 5)
                        ELSE floor(i // 5 * pow(uniform(i, 'candidate'), 0.3))::BIGINT END AS c
            FROM ids));

DROP TABLE ids;
