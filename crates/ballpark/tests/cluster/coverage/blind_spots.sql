-- Cases as in cases.sql, which are known to fall short: nothing that Ballpark can afford to know tells them from
-- ordinary data. They are measured, and not judged.

-- Keys of three times the usual size, whose two terms of a difference lie at opposite ends
SELECT g, AVG(revenue - cost) AS margin FROM hefty WHERE g IS NOT NULL GROUP BY g
