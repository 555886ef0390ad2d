# JU10 to JU16: an analyst's ordinary requests are refused

**Found by.** A model that tried an analyst's first week.

**How it showed.** A workbook's column `Equipment` is not found without quotes (JU10), nor a `USING` column after a second join (JU11). `INTERVAL '1 quarter'`, `FULL JOIN .. USING`, `ROUND(x::NUMERIC, 4)`, `to_date` with PostgreSQL's patterns and pandas's `to_sql` are refused (JU12 to JU16).

**Cause.** JU10 and JU11 are not traced. The others are SQL that is not offered.

**Test.** tests/defects/test_first_week.py, by those ids.

**Open.**
