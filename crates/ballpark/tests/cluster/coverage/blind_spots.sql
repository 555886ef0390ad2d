-- Cases as in cases.sql, which are known to fall short: nothing that Ballpark can afford to know tells them from
-- ordinary data. They are measured, and not judged.

-- Keys with 1 row in each of 30 large loads that ran at once; cluster --partitions 2
SELECT g, COUNT(*) AS count, AVG(amount) AS mean FROM raced_thinly WHERE g IS NOT NULL GROUP BY g
