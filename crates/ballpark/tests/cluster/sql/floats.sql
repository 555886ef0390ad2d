-- NaN, the infinities, and differences of large floats.

-- online
SELECT kind, MIN(odd), MAX(odd), MIN(odd::FLOAT), MAX(odd::FLOAT) FROM readings GROUP BY 1;
SELECT MIN(odd), MAX(odd), MIN(kind / step), MAX(kind / step) FROM readings;
SELECT MAX(odd) FILTER (WHERE kind = 2), MIN(odd) FILTER (WHERE kind = 3) FROM readings;
SELECT COUNT(*) FROM readings WHERE kind / step > 1;
SELECT COUNT(*) FROM readings WHERE ratio BETWEEN 1 AND 'NaN'::DOUBLE;
SELECT COUNT(*) FROM readings WHERE odd - odd < 1;
SELECT COUNT(*) FROM readings WHERE GREATEST(ratio, 1) = 1;
SELECT kind, step, SUM(kind) / SUM(step) AS x FROM readings GROUP BY 1, 2 ORDER BY x, 1, 2 LIMIT 3;
SELECT kind, step, COUNT(*) FROM readings GROUP BY 1, 2 HAVING SUM(kind) / SUM(step) > 1;
SELECT SUM((a.ended - b.began) * (a.ended - b.began)) FROM readings a JOIN readings b ON a.sensor = b.sensor;
SELECT a.sensor, AVG(a.ended - b.began) FROM readings a JOIN readings b ON a.sensor = b.sensor WHERE a.sensor < 99 GROUP BY 1;
SELECT SUM(a.gain * b.peak), SUM(b.peak * a.gain) FROM readings a JOIN readings b ON a.sensor = b.sensor;
SELECT SUM(b.peak) FILTER (WHERE a.gain > 0), SUM(a.peak) FILTER (WHERE b.gain > 0) FROM readings a JOIN readings b ON a.sensor = b.sensor;
SELECT COUNT(*) FROM readings WHERE -ratio IN (0, -1, -2, -3, -4);
SELECT MEDIAN(kind / step), quantile_disc(kind / step, 0.2) FROM readings WHERE sensor < 10;
SELECT COUNT(NULLIF((kind - 3) * 0e0, 0)), COUNT(CASE (kind - 3) * 0e0 WHEN 0 THEN 1 END) FROM readings;
SELECT SUM(SQRT(kind::FLOAT)), SUM(LN(kind::FLOAT + 1)), SUM(EXP(step::FLOAT)) FROM readings;

-- exact
SELECT SUM(place * kind) FROM (SELECT kind, RANK() OVER (ORDER BY ratio) AS place FROM readings);
SELECT SUM(near) FROM (SELECT SUM(step) OVER (PARTITION BY gain ORDER BY began RANGE BETWEEN 2 PRECEDING AND CURRENT ROW) AS near FROM readings WHERE sensor < 500);
-- nested
SELECT kind, MIN(odd), MAX(odd), MAX(odd::FLOAT), MIN(ratio), COUNT(DISTINCT step), COUNT(DISTINCT gain) FROM readings GROUP BY 1;
SELECT MIN(ratio), MAX(ratio), COUNT(DISTINCT step) FROM readings;
SELECT kind, MAX(odd) AS top, MIN(DISTINCT odd), COUNT(DISTINCT step) FROM readings GROUP BY 1 ORDER BY top, 1 LIMIT 4;
-- exact
SELECT DISTINCT kind, step FROM readings WHERE ratio > 1;
SELECT kind, step, ratio FROM readings ORDER BY ratio DESC, 1, 2 LIMIT 5;
SELECT DISTINCT ratio FROM readings ORDER BY 1;
-- nested
SELECT COUNT(DISTINCT (kind - 3) * 0e0), COUNT(DISTINCT CASE WHEN sensor % 2 = 0 THEN -ratio ELSE ratio END) FROM readings;
-- exact
SELECT DISTINCT MIN(kind / step) OVER (), MAX(kind / step) OVER (), quantile_cont(sensor, 0.3) OVER (), MEDIAN(sensor) OVER () FROM readings;
SELECT string_agg(kind || '/' || step, ',' ORDER BY kind / step, kind, step) FROM readings WHERE sensor < 9;

-- A value that has left a window's frame leaves nothing behind.
SELECT SUM(odd) OVER w, AVG(CASE WHEN kind = 0 THEN 1e20 ELSE gain END) OVER w, MIN(kind / step) OVER w FROM readings WHERE sensor < 50 WINDOW w AS (ORDER BY began, kind ROWS 1 PRECEDING);
SELECT SUM(gain) OVER w, STDDEV(CASE WHEN kind = 0 THEN 1e12 WHEN kind > 1 THEN step END) OVER w FROM readings WHERE sensor < 50 WINDOW w AS (ORDER BY began, kind ROWS BETWEEN 2 FOLLOWING AND 5 FOLLOWING);
SELECT MEDIAN(step) OVER w, quantile_disc(gain * kind, 0.3) OVER w FROM readings WHERE sensor < 50 WINDOW w AS (ORDER BY began, kind ROWS 3 PRECEDING);
