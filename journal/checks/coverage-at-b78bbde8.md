# Coverage at `b78bbde8`

[The manual](../../docs/coverage.md) says how to read it. The engine is a release build of that commit, and the cases are those of `6ce43141`.

Each of 197 cases ran 100 times, in 41 minutes on six crowded cores. Of the 2,440 entries with intervals, 0 fall short. With so few runs, an entry of one group is short only below 88.5%.

| Case | Column | Groups | Early | First | Stopping | Last |
|---|---|---|---|---|---|---|
| Ample evidence | mean | large | 98.0 ±0.87 1.1× (100) | 94.0 ±0.20 0.9× (100) | 94.0 ±0.13 1.0× (100) | 91.0 ±0.028 0.9× (100) |
|  | total | large | 95.0 ±0.95 1.0× (100) | 94.0 ±0.21 0.9× (100) | 96.0 ±0.13 1.0× (100) | 92.0 ±0.029 0.8× (100) |
|  | ratio | large | 99.0 ±5.6 1.2× (100) | 99.0 ±1.2 1.2× (100) | 97.0 ±0.78 1.1× (100) | 97.0 ±0.17 1.1× (100) |
| Lognormal values | mean, σ 1 | large | 100.0 ±83 2.2× (100) | 98.3 ±9.1 1.2× (100) | 97.1 ±2.4 1.1× (100) | 98.4 ±1.3 1.3× (100) |
|  | mean, σ 1 | small | 100.0 ±159 3.0× (100) | 99.8 ±18 1.5× (100) | 98.5 ±4.5 1.2× (100) | 99.5 ±2.6 1.5× (100) |
|  | mean, σ 2 | large | 100.0 ±256 2.1× (100) | 99.7 ±35 1.6× (100) | 99.2 ±7.7 1.4× (100) | 99.9 ±4.6 1.6× (100) |
|  | mean, σ 2 | small | 100.0 ±845 1.6× (100) | 100.0 ±80 2.3× (100) | 100.0 ±17 2.0× (100) | 100.0 ±11 2.6× (100) |
| Pareto values | mean, α 1.1 | large | 100.0 ±204 1.8× (100) | 99.4 ±27 1.5× (100) | 99.4 ±7.2 1.4× (100) | 99.7 ±3.6 1.8× (100) |
|  | mean, α 1.1 | small | 100.0 ±648 1.5× (100) | 100.0 ±63 2.2× (100) | 99.9 ±17 1.9× (100) | 100.0 ±9.4 2.5× (100) |
|  | total, α 1.5 | large | 100.0 ±138 2.4× (100) | 99.4 ±15 1.4× (100) | 98.1 ±4.4 1.2× (100) | 99.3 ±2.0 1.4× (100) |
|  | total, α 1.5 | small | 100.0 ±329 2.0× (100) | 100.0 ±39 1.9× (100) | 99.7 ±10 1.5× (100) | 100.0 ±5.3 2.0× (100) |
|  | mean, α 2.5 | large | 100.0 ±47 2.4× (100) | 98.3 ±5.3 1.2× (100) | 98.3 ±1.6 1.2× (100) | 99.2 ±0.72 1.3× (100) |
|  | mean, α 2.5 | small | 100.0 ±93 2.5× (100) | 99.9 ±11 1.7× (100) | 99.4 ±3.3 1.4× (100) | 99.8 ±1.6 1.8× (100) |
| Pareto values, one group | mean, α 1.1 | large | 99.0 ±17 1.1× (100) | 95.0 ±2.6 0.9× (100) | 95.0 ±0.77 1.0× (100) | 95.0 ±0.30 1.0× (100) |
|  | total, α 1.5 | large | 98.0 ±9.2 1.2× (100) | 99.0 ±1.7 1.3× (100) | 96.0 ±0.53 1.0× (100) | 97.0 ±0.20 1.1× (100) |
|  | mean, α 2.5 | large | 97.0 ±3.1 1.1× (100) | 96.0 ±0.65 1.0× (100) | 96.0 ±0.23 1.1× (100) | 99.0 ±0.086 1.3× (100) |
| Negative values | mean of losses | large | 100.0 ±62 2.1× (100) | 99.6 ±8.0 1.6× (100) | 99.6 ±4.7 1.5× (100) | 99.7 ±1.1 1.6× (100) |
|  | mean of losses | small | 100.0 ±145 1.7× (100) | 100.0 ±18 2.3× (100) | 99.9 ±10 2.1× (100) | 100.0 ±2.6 2.7× (100) |
|  | total of both signs | large | 100.0 ±1366 3.3× (100) | 99.5 ±359 1.5× (100) | 99.3 ±278 1.4× (100) | 99.9 ±83 1.7× (100) |
|  | total of both signs | small | 100.0 ±3331 6.0× (100) | 100.0 ±511 2.4× (100) | 100.0 ±399 2.1× (100) | 100.0 ±147 2.6× (100) |
| A constant with rare huge errors | mean | large | 99.7 ±50 1.6× (100) | 97.6 ±7.0 1.2× (100) | 96.8 ±2.0 1.1× (100) | 97.4 ±1.0 1.2× (100) |
|  | mean | small | 99.7 ±1512 2.0× (100) | 99.2 ±102 1.5× (100) | 98.3 ±20 1.4× (100) | 98.7 ±15 1.4× (100) |
|  | total | large | 100.0 ±23 5.6× (100) | 100.0 ±2.5 9.5× (100) | 100.0 ±0.54 6.5× (100) | 100.0 ±0.36 9.6× (100) |
|  | total | small | 100.0 ±1570 3.5× (100) | 100.0 ±147 11.3× (100) | 100.0 ±39 13.1× (100) | 100.0 ±21 10.6× (100) |
| So many errors that the lists overflow | mean | large | 100.0 ±539688 1.2× (100) | 98.7 ±131 1.4× (100) | 98.1 ±37 1.2× (100) | 98.8 ±20 1.4× (100) |
|  | mean | small | 100.0 ±1696162 1.1× (100) | 100.0 ±252 1.6× (100) | 99.5 ±78 1.6× (100) | 99.9 ±46 2.1× (100) |
|  | total | large | 100.0 ±539740 1.2× (100) | 98.6 ±125 1.4× (100) | 98.1 ±37 1.2× (100) | 98.7 ±16 1.0× (100) |
|  | total | small | 100.0 ±1696220 1.1× (100) | 100.0 ±246 1.4× (100) | 99.6 ±58 1.3× (100) | 99.9 ±29 1.0× (100) |
|  | mean, with noise | large | 100.0 ±3066 1.2× (100) | 99.7 ±114 1.5× (100) | 99.0 ±41 1.4× (100) | 99.6 ±24 1.7× (100) |
|  | mean, with noise | small | 100.0 ±8491 1.1× (100) | 100.0 ±197 1.5× (100) | 99.8 ±73 1.7× (100) | 100.0 ±47 2.7× (100) |
| Errors of all sizes that overflow the lists | mean | large | 100.0 ±228 1.4× (100) | 99.5 ±28 1.7× (100) | 99.5 ±6.6 1.7× (100) | 99.9 ±3.4 2.0× (100) |
|  | mean | small | 100.0 ±75536 1.4× (100) | 100.0 ±94 1.8× (100) | 99.9 ±22 2.1× (100) | 99.9 ±12 2.6× (100) |
|  | total | large | 100.0 ±208 1.2× (100) | 100.0 ±19 1.5× (100) | 100.0 ±4.6 1.5× (100) | 100.0 ±2.3 1.2× (100) |
|  | total | small | 100.0 ±75538 1.1× (100) | 100.0 ±53 1.3× (100) | 100.0 ±12 1.2× (100) | 100.0 ±6.4 1.1× (100) |
| Errors too common to be extreme | mean | large | 99.8 ±36 1.6× (100) | 96.5 ±6.9 1.1× (100) | 96.2 ±2.4 1.0× (100) | 97.2 ±0.98 1.2× (100) |
|  | mean | small | 100.0 ±79 1.4× (100) | 98.4 ±13 1.3× (100) | 97.3 ±4.4 1.2× (100) | 98.8 ±1.9 1.4× (100) |
|  | total | large | 99.8 ±68 1.7× (100) | 96.4 ±9.6 1.1× (100) | 96.2 ±3.4 1.1× (100) | 97.2 ±1.4 1.1× (100) |
|  | total | small | 100.0 ±134 2.6× (100) | 97.9 ±18 1.2× (100) | 97.4 ±6.1 1.1× (100) | 98.7 ±2.6 1.3× (100) |
| Extremes that only an expression makes | mean of a quotient | large | 100.0 ±323 2.1× (100) | 99.9 ±40 2.0× (100) | 99.5 ±8.5 1.7× (100) | 99.9 ±5.4 2.2× (100) |
|  | mean of a quotient | small | 100.0 ±1011 1.6× (100) | 100.0 ±105 3.2× (100) | 100.0 ±24 2.6× (100) | 100.0 ±16 3.6× (100) |
|  | mean of a square | large | 100.0 ±221 2.1× (100) | 99.3 ±30 1.5× (100) | 98.9 ±7.4 1.3× (100) | 99.5 ±4.4 1.5× (100) |
|  | mean of a square | small | 100.0 ±701 1.6× (100) | 100.0 ±71 2.1× (100) | 99.8 ±16 1.7× (100) | 100.0 ±10 2.3× (100) |
|  | mean of a rare CASE | large | 100.0 ±3588 1.7× (100) | 100.0 ±235 7.0× (100) | 100.0 ±76 64.8× (100) | 100.0 ±54 95.5× (100) |
|  | mean of a rare CASE | small | 100.0 ±14982 1.4× (100) | 100.0 ±683 3.9× (100) | 100.0 ±173 18.8× (100) | 100.0 ±136 71.1× (100) |
| Extremes that only an expression makes, one group | mean of a quotient | large | 99.0 ±16 1.6× (100) | 97.0 ±2.2 1.2× (100) | 93.0 ±0.56 0.9× (100) | 95.0 ±0.28 1.0× (100) |
|  | mean of a milder quotient | large | 100.0 ±5.7 1.4× (100) | 96.0 ±1.2 1.0× (100) | 98.0 ±0.35 1.2× (100) | 94.0 ±0.17 0.9× (100) |
|  | total of a product | large | 100.0 ±55 4.9× (100) | 100.0 ±4.1 2.1× (100) | 100.0 ±0.94 1.3× (100) | 100.0 ±0.58 2.3× (100) |
|  | total of a rarer CASE | large | 100.0 ±301 24.4× (100) | 100.0 ±32 >99× (100) | 100.0 ±6.4 >99× (100) | 100.0 ±4.6 >99× (100) |
| Extremes that only an expression makes, with no warning in a range | divisor of both signs | large | none | none | none | none |
|  | computed divisor of both signs | large | none | none | none | none |
|  | divisor with zeros | large | 96.0 ±1.0 1.0× (100) | 92.0 ±0.23 0.8× (100) | 94.0 ±0.033 1.0× (100) | 94.0 ±0.033 1.0× (100) |
|  | divisor that is a difference | large | none | none | none | none |
|  | EXP | large | 96.0 ±3.9 1.0× (100) | 96.0 ±0.90 1.0× (100) | 98.0 ±0.13 1.1× (100) | 98.0 ±0.13 1.1× (100) |
|  | EXP of a normal | large | 100.0 ±103 3.6× (100) | 99.0 ±10 1.3× (100) | 100.0 ±1.4 1.2× (100) | 100.0 ±1.4 1.2× (100) |
|  | POWER | large | 98.0 ±4.2 1.0× (100) | 96.0 ±0.96 1.0× (100) | 97.0 ±0.14 1.1× (100) | 97.0 ±0.14 1.1× (100) |
|  | product | large | 100.0 ±1187 1.5× (100) | 95.0 ±62 0.9× (100) | 99.0 ±8.5 1.3× (100) | 99.0 ±8.5 1.3× (100) |
| Values that are ordinary for the table, and huge for small groups | mean | large | 98.6 ±10 1.3× (100) | 96.6 ±1.9 1.1× (100) | 96.1 ±0.53 1.0× (100) | 96.9 ±0.26 1.1× (100) |
|  | mean | small | 100.0 ±12149 1.1× (100) | 100.0 ±236 1.8× (100) | 100.0 ±74 2.0× (100) | 100.0 ±49 2.7× (100) |
|  | total | large | 96.9 ±29 1.1× (100) | 96.8 ±6.5 1.1× (100) | 96.9 ±1.9 1.1× (100) | 95.9 ±0.93 1.1× (100) |
|  | total | small | 100.0 ±12161 1.1× (100) | 100.0 ±231 1.6× (100) | 100.0 ±56 1.4× (100) | 100.0 ±31 1.2× (100) |
|  | mean near 1 | large | 97.9 ±18 1.2× (100) | 96.5 ±3.6 1.0× (100) | 96.7 ±1.1 1.1× (100) | 96.4 ±0.52 1.1× (100) |
|  | mean near 1 | small | 100.0 ±8.7 1.4× (100) | 100.0 ±0.85 2.7× (100) | 100.0 ±0.24 2.1× (100) | 100.0 ±0.16 2.9× (100) |
| Values that are ordinary for the table, and huge under a filter | mean | large | 100.0 ±2937 1.2× (100) | 100.0 ±153 2.3× (100) | 100.0 ±29 3.0× (100) | 100.0 ±29 3.0× (100) |
|  | total | large | 100.0 ±2951 1.2× (100) | 100.0 ±154 2.2× (100) | 99.0 ±21 1.9× (100) | 99.0 ±21 1.9× (100) |
|  | deviation | large | none | none | none | none |
| Differences that are extreme where neither column is | margin | large | 100.0 ±40 4.6× (100) | 100.0 ±3.2 1.7× (100) | 99.0 ±0.79 1.6× (100) | 100.0 ±0.46 1.8× (100) |
|  | days | large | 100.0 ±95 8.4× (100) | 100.0 ±7.2 1.6× (100) | 100.0 ±1.7 1.4× (100) | 100.0 ±1.0 1.8× (100) |
|  | seconds | large | 100.0 ±94 8.4× (100) | 100.0 ±7.0 1.6× (100) | 100.0 ±1.7 1.4× (100) | 100.0 ±1.0 1.8× (100) |
| Differences that are extreme, by group | margin | large | 100.0 ±1639 64.6× (100) | 100.0 ±106 6.4× (100) | 100.0 ±22 4.2× (100) | 100.0 ±15 6.3× (100) |
|  | margin | small | 100.0 ±4608 >99× (100) | 100.0 ±295 11.3× (100) | 100.0 ±57 9.6× (100) | 100.0 ±41 11.3× (100) |
|  | margin far from zero | large | 100.0 ±11 64.6× (100) | 100.0 ±0.69 6.4× (100) | 100.0 ±0.14 4.2× (100) | 100.0 ±0.099 6.3× (100) |
|  | margin far from zero | small | 100.0 ±30 >99× (100) | 100.0 ±1.9 11.3× (100) | 100.0 ±0.38 9.6× (100) | 100.0 ±0.27 11.3× (100) |
| Rare values beyond the 99th percentile, in groups far narrower than their table | mean | large | 100.0 ±28 4.7× (100) | 100.0 ±2.0 1.8× (100) | 99.2 ±0.50 1.4× (100) | 99.8 ±0.29 1.9× (100) |
|  | mean | small | 100.0 ±23 4.7× (100) | 100.0 ±1.8 1.8× (100) | 99.2 ±0.43 1.5× (100) | 99.7 ±0.25 1.8× (100) |
| Extremes that a function makes | TAN | large | none | none | none | none |
|  | parsed from text | large | none | none | none | none |
|  | length | large | 100.0 ±295 2.2× (100) | 100.0 ±33 1.7× (100) | 100.0 ±4.8 1.3× (100) | 100.0 ±4.8 1.3× (100) |
|  | TAN in one branch | large | none | none | none | none |
| A divisor that all but cancels in a few rows | floats | large | none | none | none | none |
|  | integers | large | none | none | none | none |
| Extremes that an expression makes in only one of 100 groups | rare CASE | large | 100.0 ±27031 1.1× (100) | 100.0 ±311 1.9× (100) | 100.0 ±110 2.4× (100) | 100.0 ±75 4.9× (100) |
|  | quotient | large | 100.0 ±84 2.1× (100) | 100.0 ±15 2.5× (100) | 100.0 ±5.6 1.8× (100) | 100.0 ±2.1 1.9× (100) |
| A difference that is extreme in only one of 100 groups | margin | large | 100.0 ±398 5.8× (100) | 100.0 ±29 4.0× (100) | 100.0 ±7.7 2.0× (100) | 100.0 ±4.1 4.5× (100) |
|  | beyond the 99th percentile | large | 100.0 ±2210 10.3× (100) | 100.0 ±121 4.6× (100) | 100.0 ±30 2.9× (100) | 100.0 ±17 4.9× (100) |
| A difference of two tables that is extreme in only one of 100 groups | margin | large | 100.0 ±448 7.5× (100) | 100.0 ±29 3.9× (100) | 100.0 ±7.5 2.5× (100) | 100.0 ±4.1 3.0× (100) |
| Skewed values under a FILTER that keeps 1 in 100 | mean | large | 100.0 ±667 1.7× (100) | 100.0 ±63 2.1× (100) | 100.0 ±18 1.6× (100) | 99.0 ±9.1 1.9× (100) |
|  | total | large | 100.0 ±304 2.2× (100) | 100.0 ±33 1.9× (100) | 100.0 ±9.1 1.7× (100) | 100.0 ±4.5 2.1× (100) |
| Partners just short of hot | count | large | 97.8 ±29 1.2× (100) | 96.2 ±5.7 1.1× (100) | 97.0 ±2.1 1.1× (100) | 95.7 ±0.81 1.0× (100) |
|  | count | small | 99.0 ±57 1.4× (100) | 96.1 ±9.3 1.1× (100) | 95.7 ±3.5 1.0× (100) | 95.9 ±1.3 1.0× (100) |
|  | mean | large | 98.8 ±20 1.3× (100) | 96.8 ±2.9 1.1× (100) | 96.4 ±1.1 1.1× (100) | 96.7 ±0.42 1.1× (100) |
|  | mean | small | 100.0 ±42 1.8× (100) | 97.0 ±5.0 1.1× (100) | 96.4 ±1.8 1.1× (100) | 97.3 ±0.71 1.1× (100) |
| Keys just short of hot, and unlike the rest | count | large | 96.6 ±28 1.1× (100) | 96.5 ±5.7 1.1× (100) | 96.0 ±1.7 1.1× (100) | 95.6 ±0.81 1.0× (100) |
|  | count | small | 96.3 ±48 1.1× (100) | 95.7 ±9.3 1.0× (100) | 96.1 ±2.7 1.1× (100) | 96.9 ±1.3 1.1× (100) |
|  | share | large | 96.9 ±30 1.1× (100) | 96.1 ±6.2 1.1× (100) | 96.8 ±1.8 1.1× (100) | 96.6 ±0.88 1.1× (100) |
|  | share | small | 98.0 ±56 1.2× (100) | 96.6 ±9.7 1.1× (100) | 95.8 ±2.8 1.0× (100) | 96.4 ±1.4 1.1× (100) |
|  | mean | large | 98.1 ±19 1.2× (100) | 96.5 ±2.9 1.1× (100) | 96.3 ±0.86 1.1× (100) | 96.5 ±0.42 1.1× (100) |
|  | mean | small | 100.0 ±40 1.6× (100) | 97.4 ±5.0 1.1× (100) | 96.4 ±1.4 1.1× (100) | 96.7 ±0.71 1.1× (100) |
| A key just short of hot in each of a few groups | count | large | 100.0 ±129 1.8× (100) | 99.8 ±25 1.5× (100) | 97.8 ±7.3 1.2× (100) | 96.9 ±2.5 1.1× (100) |
|  | count | small | 100.0 ±122 2.0× (100) | 99.6 ±25 1.5× (100) | 97.7 ±7.3 1.2× (100) | 97.2 ±2.5 1.1× (100) |
|  | mean | large | 100.0 ±97 3.1× (100) | 99.9 ±15 1.7× (100) | 98.5 ±4.2 1.2× (100) | 97.8 ±1.5 1.2× (100) |
|  | mean | small | 100.0 ±98 3.1× (100) | 99.9 ±15 1.6× (100) | 99.0 ±4.2 1.3× (100) | 98.1 ±1.5 1.2× (100) |
| A key just short of hot in each of a few groups, in a table with too many such keys to set aside | count | large | 100.0 ±122 2.0× (100) | 99.4 ±25 1.5× (100) | 98.2 ±5.6 1.2× (100) | 96.7 ±2.5 1.1× (100) |
|  | count | small | 100.0 ±122 2.3× (100) | 99.8 ±25 1.6× (100) | 98.1 ±5.6 1.2× (100) | 96.3 ±2.5 1.1× (100) |
|  | mean | large | 100.0 ±98 3.1× (100) | 99.8 ±15 1.7× (100) | 97.7 ±3.2 1.2× (100) | 97.8 ±1.5 1.1× (100) |
|  | mean | small | 100.0 ±98 3.1× (100) | 100.0 ±15 1.6× (100) | 98.2 ±3.3 1.2× (100) | 97.6 ±1.5 1.2× (100) |
| Keys just short of hot and beyond the 99th percentile, too many to set aside | count | large | 99.7 ±37 1.6× (100) | 99.7 ±7.7 1.5× (100) | 97.7 ±1.7 1.2× (100) | 96.6 ±0.79 1.1× (100) |
|  | count | small | 99.9 ±37 1.6× (100) | 99.7 ±7.7 1.5× (100) | 97.3 ±1.8 1.1× (100) | 96.7 ±0.80 1.1× (100) |
|  | mean | large | 100.0 ±35 4.2× (100) | 99.9 ±3.1 1.7× (100) | 98.4 ±0.63 1.2× (100) | 98.4 ±0.30 1.2× (100) |
|  | mean | small | 100.0 ±35 4.2× (100) | 99.9 ±3.1 1.7× (100) | 98.4 ±0.64 1.2× (100) | 98.3 ±0.31 1.3× (100) |
| Keys of three times the usual size, at the very end of a range | mean | large | 100.0 ±21385 1.3× (100) | 99.2 ±112 1.3× (100) | 98.2 ±37 1.2× (100) | 99.4 ±16 1.4× (100) |
|  | mean | small | 100.0 ±20685 1.3× (100) | 98.9 ±112 1.3× (100) | 98.7 ±37 1.3× (100) | 99.3 ±16 1.5× (100) |
|  | margin | large | 100.0 ±58998 6.9× (100) | 99.9 ±153 1.7× (100) | 99.4 ±41 1.4× (100) | 99.9 ±20 1.7× (100) |
|  | margin | small | 100.0 ±59616 6.9× (100) | 100.0 ±153 1.7× (100) | 99.5 ±41 1.5× (100) | 99.9 ±20 1.8× (100) |
| Keys of their table's usual size, at the very end of a range, in groups of far smaller keys | mean | large | 100.0 ±244 1.5× (100) | 97.7 ±47 1.2× (100) | 97.4 ±13 1.2× (100) | 97.4 ±6.6 1.1× (100) |
|  | mean | small | 100.0 ±244 1.5× (100) | 97.8 ±47 1.2× (100) | 97.4 ±13 1.1× (100) | 97.4 ±6.6 1.2× (100) |
| Keys of over twice their table's usual size, at the very end of a range, in groups of far smaller keys | mean | large | 99.8 ±153 1.6× (100) | 97.5 ±23 1.1× (100) | 96.8 ±6.6 1.1× (100) | 96.9 ±3.3 1.1× (100) |
|  | mean | small | 99.8 ±153 1.6× (100) | 97.2 ±23 1.1× (100) | 96.3 ±6.5 1.1× (100) | 96.7 ±3.3 1.1× (100) |
| Keys at the very end of a range that lie whole in one group, where the rest are spread over all | mean | large | 100.0 ±244 1.7× (100) | 98.9 ±25 1.3× (100) | 98.4 ±8.2 1.3× (100) | 99.5 ±3.6 1.4× (100) |
|  | mean | small | 100.0 ±244 1.7× (100) | 98.7 ±26 1.3× (100) | 97.4 ±8.4 1.1× (100) | 99.2 ±3.7 1.4× (100) |
| Keys whose rows lie further out than any other key's in each of 6 loads, though single rows lie further still | mean | large | 100.0 ±0.19 8.1× (100) | 100.0 ±0.013 2.3× (100) | 99.7 ±0.0022 1.5× (100) | 99.6 ±0.0012 1.6× (100) |
|  | mean | small | 100.0 ±0.19 7.6× (100) | 100.0 ±0.013 2.4× (100) | 99.5 ±0.0022 1.4× (100) | 99.8 ±0.0012 1.5× (100) |
|  | scaled | large | 100.0 ±4.4 17.9× (100) | 100.0 ±0.25 4.6× (100) | 100.0 ±0.036 2.4× (100) | 100.0 ±0.021 2.8× (100) |
|  | scaled | small | 100.0 ±4.4 17.0× (100) | 100.0 ±0.25 4.7× (100) | 100.0 ±0.036 2.3× (100) | 100.0 ±0.021 2.8× (100) |
|  | stepped | large | 100.0 ±3.4 3.0× (100) | 99.9 ±0.45 1.6× (100) | 98.6 ±0.095 1.2× (100) | 98.1 ±0.045 1.2× (100) |
|  | stepped | small | 100.0 ±3.4 2.8× (100) | 99.7 ±0.45 1.7× (100) | 98.1 ±0.095 1.2× (100) | 97.4 ±0.045 1.2× (100) |
|  | EXP | large | 100.0 ±209 12.5× (100) | 100.0 ±18 11.3× (100) | 100.0 ±2.4 5.4× (100) | 100.0 ±1.5 6.7× (100) |
|  | EXP | small | 100.0 ±209 11.4× (100) | 100.0 ±18 11.4× (100) | 100.0 ±2.4 5.2× (100) | 100.0 ±1.5 6.5× (100) |
| The same, times a partner's column | mean | large | 100.0 ±1777 8.4× (100) | 100.0 ±84 2.5× (100) | 99.6 ±19 1.5× (100) | 100.0 ±7.5 1.6× (100) |
|  | mean | small | 100.0 ±1755 8.0× (100) | 100.0 ±84 2.5× (100) | 99.6 ±19 1.5× (100) | 99.8 ±7.5 1.6× (100) |
| The same, times a partner's column, with joined columns allowed | mean | large | 100.0 ±1747 8.0× (100) | 100.0 ±84 2.6× (100) | 99.9 ±19 1.5× (100) | 99.8 ±7.5 1.6× (100) |
|  | mean | small | 100.0 ±1770 8.1× (100) | 100.0 ±83 2.5× (100) | 99.7 ±19 1.5× (100) | 99.8 ±7.5 1.6× (100) |
| Keys with no values, among keys that have all | GREATEST | large | 100.0 ±9.7 2.3× (100) | 97.5 ±0.96 1.2× (100) | 97.6 ±0.59 1.2× (100) | 98.4 ±0.14 1.2× (100) |
|  | GREATEST | small | 100.0 ±9.6 2.3× (100) | 98.0 ±0.95 1.2× (100) | 97.4 ±0.58 1.1× (100) | 98.9 ±0.14 1.2× (100) |
|  | total per row | large | 100.0 ±45 10.5× (27) | 97.5 ±0.96 1.2× (100) | 97.6 ±0.59 1.2× (100) | 98.4 ±0.14 1.2× (100) |
|  | total per row | small | 100.0 ±45 10.8× (28) | 98.0 ±0.95 1.2× (100) | 97.4 ±0.58 1.1× (100) | 98.9 ±0.14 1.2× (100) |
|  | ratio | large | 100.0 ±45 10.5× (27) | 97.5 ±0.96 1.2× (100) | 97.7 ±0.59 1.2× (100) | 98.4 ±0.14 1.2× (100) |
|  | ratio | small | 100.0 ±45 10.8× (28) | 98.0 ±0.95 1.2× (100) | 97.4 ±0.58 1.1× (100) | 98.9 ±0.14 1.2× (100) |
| Keys with all their values, among keys that have one | total | large | 100.0 ±123 1.9× (100) | 97.5 ±20 1.1× (100) | 96.1 ±5.6 1.1× (100) | 98.1 ±2.8 1.2× (100) |
|  | total | small | 100.0 ±135 1.9× (100) | 96.6 ±20 1.1× (100) | 96.6 ±5.6 1.1× (100) | 97.6 ±2.8 1.1× (100) |
|  | FILTER | large | 100.0 ±123 1.9× (100) | 97.5 ±20 1.1× (100) | 96.1 ±5.6 1.1× (100) | 98.1 ±2.8 1.2× (100) |
|  | FILTER | small | 100.0 ±135 1.9× (100) | 96.6 ±20 1.1× (100) | 96.6 ±5.6 1.1× (100) | 97.6 ±2.8 1.1× (100) |
| Keys that are rounded the other way | FLOOR | large | 100.0 ±9.4 2.5× (100) | 99.1 ±0.89 1.3× (100) | 99.1 ±0.89 1.3× (100) | 99.1 ±0.13 1.3× (100) |
|  | FLOOR | small | 100.0 ±9.4 2.5× (100) | 98.6 ±0.89 1.3× (100) | 98.5 ±0.89 1.3× (100) | 98.8 ±0.13 1.3× (100) |
|  | ROUND | large | 100.0 ±7.3 1.8× (100) | 98.0 ±0.81 1.2× (100) | 98.0 ±0.81 1.2× (100) | 98.1 ±0.12 1.2× (100) |
|  | ROUND | small | 100.0 ±7.1 1.9× (100) | 97.6 ±0.81 1.1× (100) | 97.6 ±0.81 1.1× (100) | 97.3 ±0.12 1.1× (100) |
|  | cast | large | 100.0 ±7.3 1.8× (100) | 98.0 ±0.81 1.2× (100) | 98.0 ±0.81 1.2× (100) | 98.1 ±0.12 1.2× (100) |
|  | cast | small | 100.0 ±7.1 1.9× (100) | 97.6 ±0.81 1.1× (100) | 97.6 ±0.81 1.1× (100) | 97.3 ±0.12 1.1× (100) |
| Keys that are high in one sum and low in another | ratio | large | none | 99.5 ±0.12 1.5× (100) | 98.3 ±0.029 1.3× (100) | 99.7 ±0.016 1.6× (100) |
|  | ratio | small | none | 99.6 ±0.12 1.4× (100) | 98.8 ±0.029 1.3× (100) | 99.7 ±0.016 1.5× (100) |
|  | difference | large | 100.0 ±31111 4.0× (100) | 99.5 ±92 1.5× (100) | 98.3 ±23 1.3× (100) | 99.7 ±13 1.6× (100) |
|  | difference | small | 100.0 ±29937 4.0× (100) | 99.6 ±92 1.4× (100) | 98.8 ±23 1.3× (100) | 99.7 ±13 1.5× (100) |
| Keys at the other end of a range from their group | variance | large | none | 95.1 ±21 1.2× (96) | 98.3 ±9.2 1.2× (100) | 98.6 ±4.9 1.3× (100) |
|  | variance | small | none | 97.1 ±21 1.2× (96) | 97.8 ±9.2 1.2× (100) | 99.0 ±5.0 1.3× (100) |
| A range that leaves out its column's centre, after a small load | mean | large | 100.0 ±14872 1.2× (100) | 100.0 ±152 1.7× (100) | 99.3 ±48 1.4× (100) | 99.8 ±29 2.0× (100) |
|  | mean | small | 100.0 ±14872 1.2× (100) | 100.0 ±152 1.7× (100) | 99.3 ±48 1.4× (100) | 99.9 ±29 2.0× (100) |
| Keys at the very end of a range that are large on both sides of a join | mean | large | 100.0 ±49452 1.2× (100) | 100.0 ±335 1.7× (100) | 100.0 ±70 1.8× (100) | 100.0 ±31 3.1× (100) |
| Groups that are mostly one hot key | count | large | 97.4 ±14 1.1× (100) | 96.1 ±3.0 1.0× (100) | 96.0 ±1.1 1.0× (100) | 96.1 ±0.43 1.0× (100) |
|  | count | small | 98.8 ±30 1.4× (100) | 96.5 ±5.6 1.1× (100) | 96.8 ±2.1 1.1× (100) | 96.1 ±0.80 1.0× (100) |
|  | mean | large | 99.9 ±32 1.7× (100) | 97.9 ±4.3 1.2× (100) | 97.1 ±1.5 1.1× (100) | 97.1 ±0.61 1.1× (100) |
|  | mean | small | 100.0 ±75 2.7× (100) | 98.4 ±7.8 1.2× (100) | 97.6 ±2.6 1.2× (100) | 98.7 ±1.1 1.3× (100) |
|  | mean, fixed for the key | large | 99.8 ±18 2.2× (100) | 98.4 ±1.7 1.2× (100) | 98.1 ±0.57 1.2× (100) | 98.3 ±0.25 1.3× (100) |
|  | mean, fixed for the key | small | 100.0 ±40 3.9× (100) | 99.3 ±3.4 1.5× (100) | 98.7 ±1.1 1.3× (100) | 99.5 ±0.49 1.5× (100) |
|  | mean, unsteady in the key | large | 99.9 ±12 1.7× (100) | 97.0 ±1.6 1.1× (100) | 97.1 ±0.56 1.1× (100) | 96.6 ±0.23 1.1× (100) |
|  | mean, unsteady in the key | small | 100.0 ±30 2.8× (100) | 98.9 ±3.1 1.3× (100) | 97.4 ±1.0 1.2× (100) | 98.4 ±0.44 1.2× (100) |
| A hot key that is a fifth of its group, and varies far more than the rest | mean | large | 95.0 ±0.48 1.0× (100) | 95.0 ±0.11 1.0× (100) | 95.0 ±0.11 1.0× (100) | 96.5 ±0.015 1.1× (100) |
| A hot key that varies far more than the rest of its group, but less than its table does | mean | large | 100.0 ±1.1 2.4× (100) | 97.5 ±0.12 1.1× (100) | 98.0 ±0.073 1.1× (100) | 98.0 ±0.017 1.4× (100) |
|  | margin | large | 100.0 ±6.3 1.6× (100) | 95.0 ±1.1 1.0× (100) | 95.0 ±0.74 1.0× (100) | 96.5 ±0.16 1.1× (100) |
|  | share | large | 96.0 ±0.94 1.1× (100) | 93.0 ±0.22 1.0× (100) | 90.5 ±0.14 0.9× (100) | 95.0 ±0.030 1.0× (100) |
|  | total per row | large | 98.0 ±1.5 1.2× (100) | 93.0 ±0.23 0.9× (100) | 90.0 ±0.15 0.8× (100) | 94.5 ±0.034 1.0× (100) |
| A steady hot key that is unlike the rest of its group, under a filter | mean | large | 93.5 ±1.8 0.9× (100) | 98.5 ±0.42 1.1× (100) | 98.5 ±0.42 1.1× (100) | 95.5 ±0.059 1.1× (100) |
| Percentiles of groups that are mostly one hot key | median | large | 97.6 ±24 1.2× (100) | 96.5 ±5.2 1.1× (100) | 97.3 ±2.0 1.2× (100) | 98.4 ±0.85 1.3× (100) |
|  | median | small | 99.2 ±51 1.5× (100) | 97.0 ±9.2 1.1× (100) | 97.3 ±3.4 1.1× (100) | 98.7 ±1.3 1.2× (100) |
|  | 90th | large | 98.5 ±25 1.3× (50) | 97.0 ±6.5 1.1× (100) | 97.0 ±2.3 1.1× (100) | 98.1 ±1.0 1.2× (100) |
|  | 90th | small | none | 96.7 ±11 1.1× (100) | 97.7 ±3.9 1.2× (100) | 98.3 ±1.6 1.2× (100) |
|  | 20th, fixed for the key | large | 99.4 ±19 1.0× (99) | 98.8 ±3.4 1.0× (100) | 98.9 ±0.79 1.0× (100) | 99.5 ±0.12 1.0× (100) |
|  | 20th, fixed for the key | small | 99.3 ±31 1.0× (48) | 98.4 ±10 1.0× (100) | 98.1 ±3.8 1.0× (100) | 98.1 ±1.5 1.0× (100) |
|  | 80th, unsteady in the key | large | 98.7 ±12 1.3× (98) | 97.2 ±2.8 1.1× (100) | 97.4 ±1.1 1.2× (100) | 98.5 ±0.50 1.3× (100) |
|  | 80th, unsteady in the key | small | 99.7 ±22 1.4× (21) | 97.3 ±4.9 1.1× (100) | 96.7 ±1.8 1.1× (100) | 98.6 ±0.74 1.2× (100) |
| Rare events | count | large | 100.0 ±255 1.6× (100) | 99.0 ±50 1.1× (100) | 94.0 ±17 0.9× (100) | 100.0 ±6.9 1.4× (100) |
|  | rate | large | 100.0 ±165 1.5× (100) | 97.0 ±33 1.1× (100) | 97.0 ±12 1.1× (100) | 99.0 ±4.7 1.2× (100) |
|  | share | large | 100.0 ±202 1.8× (88) | 97.0 ±37 1.1× (100) | 97.0 ±13 1.1× (100) | 99.0 ±5.2 1.2× (100) |
|  | excess | large | 100.0 ±182 2.1× (100) | 97.0 ±28 1.1× (100) | 98.0 ±9.5 1.1× (100) | 98.0 ±3.9 1.2× (100) |
|  | with a penalty | large | 94.0 ±0.84 1.0× (100) | 98.0 ±0.19 1.1× (100) | 93.0 ±0.072 0.9× (100) | 94.0 ±0.027 1.0× (100) |
| Errors that all the rows of a key share | mean | large | 99.4 ±23 1.6× (100) | 96.9 ±4.0 1.1× (100) | 96.6 ±1.5 1.1× (100) | 97.1 ±0.58 1.1× (100) |
|  | mean | small | 100.0 ±46 1.5× (100) | 98.0 ±7.4 1.2× (100) | 97.9 ±2.5 1.2× (100) | 98.9 ±1.1 1.3× (100) |
| Means near zero | mean | large | 99.7 ±577 1.8× (100) | 97.4 ±307 1.1× (100) | 97.4 ±99 1.1× (100) | 97.4 ±99 1.1× (100) |
|  | mean | small | 100.0 ±881 2.8× (100) | 99.0 ±375 1.3× (100) | 98.8 ±191 1.3× (100) | 98.8 ±191 1.3× (100) |
|  | as a divisor | large | none | none | none | none |
|  | as a divisor | small | none | none | none | none |
| Rare groups | count | large | 100.0 ±165 1.6× (100) | 96.8 ±44 1.1× (100) | 97.0 ±15 1.1× (100) | 97.1 ±6.0 1.1× (100) |
|  | count | small | 100.0 ±255 1.5× (100) | 96.8 ±49 1.1× (100) | 97.2 ±17 1.1× (100) | 97.3 ±6.6 1.1× (100) |
|  | mean | large | 100.0 ±3696 1.5× (100) | 100.0 ±154 3.4× (100) | 100.0 ±50 3.2× (100) | 100.0 ±29 4.7× (100) |
|  | mean | small | 100.0 ±3933 1.5× (100) | 100.0 ±172 3.1× (100) | 100.0 ±57 3.3× (100) | 100.0 ±33 4.8× (100) |
| A filter that keeps 1 in 1,000 | count | large | 100.0 ±165 1.7× (100) | 99.0 ±35 1.3× (100) | 97.0 ±12 1.1× (100) | 95.0 ±4.9 0.9× (100) |
|  | total | large | 100.0 ±1839 1.5× (100) | 100.0 ±108 2.5× (100) | 100.0 ±32 1.9× (100) | 100.0 ±15 2.0× (100) |
|  | Pareto mean | large | 100.0 ±94716 1.6× (100) | 100.0 ±213 3.1× (100) | 100.0 ±70 7.0× (100) | 100.0 ±52 11.9× (100) |
| A filter that keeps 1 in 30 | count | large | 99.5 ±165 1.5× (100) | 97.4 ±39 1.1× (100) | 96.8 ±14 1.1× (100) | 97.4 ±5.6 1.1× (100) |
|  | count | small | 100.0 ±255 1.3× (100) | 97.6 ±70 1.2× (100) | 97.0 ±24 1.1× (100) | 98.6 ±9.9 1.2× (100) |
|  | mean | large | 100.0 ±2521 1.6× (100) | 100.0 ±129 2.9× (100) | 100.0 ±43 2.4× (100) | 100.0 ±27 3.3× (100) |
|  | mean | small | 100.0 ±4579 1.6× (100) | 100.0 ±297 2.7× (100) | 100.0 ±107 4.9× (100) | 100.0 ±70 7.0× (100) |
| An empty result | count | large | none | none | none | none |
|  | total | large | none | none | none | none |
| A file sorted by time | total | large | 99.2 ±54 1.5× (100) | 96.6 ±8.7 1.1× (100) | 95.9 ±2.5 1.0× (100) | 97.0 ±1.2 1.1× (100) |
|  | total | small | 100.0 ±113 2.3× (100) | 98.0 ±15 1.2× (100) | 97.3 ±4.3 1.1× (100) | 97.6 ±2.2 1.2× (100) |
|  | mean | large | 99.9 ±41 1.9× (100) | 97.4 ±5.1 1.2× (100) | 97.7 ±1.4 1.1× (100) | 98.3 ±0.72 1.2× (100) |
|  | mean | small | 100.0 ±101 3.3× (100) | 99.2 ±9.8 1.3× (100) | 98.3 ±2.5 1.2× (100) | 99.4 ±1.4 1.4× (100) |
| A file sorted by group, with no shard key | total | large | 100.0 ±65 2.2× (100) | 98.6 ±8.1 1.2× (100) | 96.9 ±2.8 1.1× (100) | 98.2 ±1.2 1.2× (100) |
|  | total | small | 99.8 ±77 1.6× (100) | 97.2 ±12 1.1× (100) | 96.0 ±4.5 1.1× (100) | 96.2 ±1.7 1.1× (100) |
|  | mean | large | 100.0 ±57 3.9× (100) | 99.3 ±4.8 1.5× (100) | 98.2 ±1.5 1.2× (100) | 99.5 ±0.69 1.5× (100) |
|  | mean | small | 100.0 ±52 2.4× (100) | 98.2 ±6.1 1.2× (100) | 97.3 ±2.1 1.1× (100) | 98.1 ±0.84 1.2× (100) |
| Sharded by the group | total | large | 100.0 ±347 6.4× (100) | 100.0 ±38 8.1× (100) | 100.0 ±7.6 5.6× (100) | 100.0 ±5.3 8.2× (100) |
|  | total | small | 100.0 ±1123 3.7× (100) | 100.0 ±62 7.8× (100) | 100.0 ±13 5.5× (100) | 100.0 ±8.9 7.7× (100) |
|  | mean | large | 100.0 ±339 6.3× (100) | 100.0 ±37 7.9× (100) | 100.0 ±7.4 5.6× (100) | 100.0 ±5.2 8.0× (100) |
|  | mean | small | 100.0 ±673 4.3× (100) | 100.0 ±60 7.5× (100) | 100.0 ±12 5.3× (100) | 100.0 ±8.6 7.3× (100) |
| Sharded by a Zipf key | total | large | 98.8 ±15 1.2× (100) | 93.2 ±3.0 0.9× (100) | 95.0 ±1.1 1.0× (100) | 97.5 ±0.42 1.1× (100) |
|  | mean | large | 98.8 ±12 1.3× (100) | 95.8 ±2.4 1.1× (100) | 94.5 ±0.88 1.0× (100) | 96.5 ±0.34 1.1× (100) |
| Drift, into ever smaller loads | total | large | 100.0 ±359 1.6× (100) | 99.1 ±53 1.4× (100) | 99.6 ±6.9 1.6× (100) | 99.6 ±6.9 1.6× (100) |
|  | total | small | 100.0 ±1085 1.1× (100) | 100.0 ±145 1.7× (100) | 100.0 ±18 1.0× (100) | 100.0 ±18 1.0× (100) |
|  | mean | large | 99.8 ±359 1.6× (100) | 99.2 ±52 1.5× (100) | 99.5 ±6.8 1.7× (100) | 99.5 ±6.8 1.7× (100) |
|  | mean | small | 100.0 ±1277 1.4× (100) | 100.0 ±136 2.4× (100) | 100.0 ±22 3.2× (100) | 100.0 ±22 3.2× (100) |
| A key that grows hot over 20 loads | count | large | 96.6 ±42 1.1× (100) | 96.3 ±8.9 1.0× (100) | 96.9 ±2.6 1.1× (100) | 96.0 ±1.3 1.1× (100) |
|  | count | small | 98.4 ±82 1.3× (100) | 96.4 ±15 1.1× (100) | 96.1 ±4.5 1.1× (100) | 95.8 ±2.2 1.0× (100) |
|  | mean | large | 100.0 ±92 4.2× (100) | 99.8 ±6.7 1.7× (100) | 99.3 ±1.6 1.4× (100) | 99.9 ±0.94 1.8× (100) |
|  | mean | small | 100.0 ±178 5.0× (100) | 100.0 ±18 3.0× (100) | 99.9 ±3.8 2.1× (100) | 100.0 ±2.5 3.0× (100) |
| Keys with 3 rows in each of 16 large loads that ran at once | count | large | 99.7 ±69 1.8× (100) | 99.8 ±14 1.5× (100) | 98.2 ±3.1 1.2× (100) | 97.1 ±1.4 1.1× (100) |
|  | count | small | 99.8 ±69 1.8× (100) | 99.8 ±14 1.5× (100) | 97.9 ±3.1 1.2× (100) | 96.8 ±1.4 1.1× (100) |
|  | mean | large | 100.0 ±58 2.5× (100) | 99.9 ±8.1 1.5× (100) | 98.4 ±1.8 1.2× (100) | 97.3 ±0.83 1.1× (100) |
|  | mean | small | 100.0 ±57 2.5× (100) | 99.6 ±8.1 1.6× (100) | 98.0 ±1.8 1.2× (100) | 97.5 ±0.83 1.1× (100) |
| Keys with 1 row in each of 30 large loads that ran at once | count | large | 100.0 ±151 2.1× (100) | 99.0 ±29 1.4× (100) | 96.9 ±8.2 1.1× (100) | 96.6 ±3.2 1.1× (100) |
|  | count | small | 100.0 ±151 2.1× (100) | 99.3 ±29 1.4× (100) | 96.2 ±8.2 1.1× (100) | 96.4 ±3.2 1.1× (100) |
|  | mean | large | 100.0 ±98 2.6× (100) | 99.8 ±19 1.6× (100) | 97.0 ±4.9 1.1× (100) | 97.2 ±2.0 1.1× (100) |
|  | mean | small | 100.0 ±98 2.6× (100) | 99.5 ±19 1.5× (100) | 97.4 ±4.9 1.1× (100) | 97.9 ±2.0 1.2× (100) |
| Every key in each of 8 large loads that ran at once, and a few at the very end of a range | mean | large | 100.0 ±43683 1.4× (100) | 100.0 ±340 2.9× (100) | 100.0 ±79 4.6× (100) | 100.0 ±48 5.9× (100) |
|  | mean | small | 100.0 ±44035 1.4× (100) | 100.0 ±339 2.9× (100) | 100.0 ±78 4.5× (100) | 100.0 ±48 6.0× (100) |
| Hot NULL keys | total | large | 100.0 ±158 3.7× (100) | 99.8 ±16 1.9× (100) | 99.5 ±4.7 1.4× (100) | 99.8 ±2.3 1.7× (100) |
|  | total | small | 100.0 ±349 2.8× (100) | 100.0 ±41 2.8× (100) | 100.0 ±11 2.0× (100) | 100.0 ±5.9 2.8× (100) |
|  | mean of partners | large | 100.0 ±166 4.7× (100) | 100.0 ±16 2.3× (100) | 100.0 ±4.3 1.8× (100) | 100.0 ±2.3 2.2× (100) |
|  | mean of partners | small | 100.0 ±453 3.6× (100) | 100.0 ±42 4.5× (100) | 100.0 ±11 3.2× (100) | 100.0 ±6.1 4.5× (100) |
| LIMIT 10 of 400 equal groups | mean | large | 100.0 ±77 3.7× (100) | 100.0 ±17 2.7× (100) | 100.0 ±4.6 1.9× (100) | 100.0 ±2.2 2.9× (100) |
| LIMIT 3 of 200 large equal groups | mean | large | 100.0 ±24 2.9× (100) | 99.7 ±2.6 1.3× (100) | 99.3 ±0.90 1.2× (100) | 99.7 ±0.33 1.5× (100) |
| HAVING near the top of 200 large equal groups | mean | large | 100.0 ±23 3.7× (100) | 99.6 ±2.7 1.5× (100) | 99.2 ±1.00 1.4× (100) | none |
|  | mean | small | 100.0 ±23 3.8× (100) | 99.7 ±2.8 1.6× (100) | none | none |
| LIMIT 1, the lowest of 400 skewed totals | total | large | 100.0 ±51470 26.3× (100) | 100.0 ±191 3.4× (100) | 100.0 ±54 2.6× (100) | 100.0 ±20 4.0× (100) |
|  | count | large | 100.0 ±686 2.5× (100) | 98.0 ±48 1.2× (100) | 99.0 ±16 1.3× (100) | 100.0 ±5.7 1.6× (100) |
| LIMIT 10 of unequal groups | total | large | 97.4 ±22 1.2× (100) | 96.0 ±4.9 1.0× (100) | 95.8 ±1.4 1.0× (100) | 96.5 ±0.70 1.1× (100) |
| HAVING that few of 400 equal groups pass | mean | large | 100.0 ±88 7.6× (100) | 100.0 ±15 3.3× (100) | 100.0 ±3.6 2.2× (100) | 100.0 ±2.3 3.1× (100) |
|  | mean | small | 100.0 ±88 7.6× (100) | 100.0 ±16 3.1× (100) | 99.8 ±3.9 2.3× (100) | none |
| HAVING that none passes in the end | count | large | 100.0 ±167 1.8× (100) | 100.0 ±38 1.5× (100) | none | none |
|  | count | small | 100.0 ±167 1.8× (100) | 100.0 ±38 1.4× (100) | none | none |
| max_rows shows 40 of 400 equal groups | count | large | 100.0 ±137 1.8× (100) | 99.7 ±38 1.6× (100) | 99.2 ±14 1.5× (100) | 98.7 ±4.0 1.4× (100) |
|  | count | small | 100.0 ±137 1.8× (100) | 99.3 ±39 1.5× (100) | 99.2 ±14 1.4× (100) | 99.0 ±5.3 1.5× (100) |
|  | mean | large | 100.0 ±91 5.8× (100) | 99.5 ±5.4 1.5× (100) | 98.9 ±1.8 1.3× (100) | 99.9 ±0.81 1.6× (100) |
|  | mean | small | 100.0 ±91 5.9× (100) | 99.9 ±5.5 1.6× (100) | 99.2 ±1.8 1.3× (100) | 100.0 ±0.83 1.7× (100) |
| max_rows shows 40 of 200 large equal groups | total | large | 99.9 ±69 1.9× (100) | 99.2 ±14 1.4× (100) | 98.7 ±5.4 1.4× (100) | 98.7 ±2.1 1.4× (100) |
|  | total | small | 99.8 ±69 2.0× (100) | 99.0 ±14 1.5× (100) | 99.0 ±5.4 1.4× (100) | 98.9 ±2.1 1.4× (100) |
| A ratio that is nearly constant | share of rows | large | 100.0 ±3.4 1.2× (100) | 99.3 ±0.31 1.5× (100) | 98.8 ±0.14 1.4× (100) | 99.6 ±0.067 1.7× (100) |
|  | share of rows | small | 100.0 ±8.9 36.5× (100) | 100.0 ±0.66 1.5× (100) | 99.7 ±0.26 1.8× (100) | 100.0 ±0.16 2.5× (100) |
|  | share of value | large | 100.0 ±37 62.5× (6) | 100.0 ±7.6 11.2× (100) | 100.0 ±1.9 7.5× (100) | 100.0 ±1.1 12.2× (100) |
|  | share of value | small | none | 100.0 ±65 93.9× (81) | 100.0 ±5.3 19.4× (100) | 100.0 ±3.0 30.8× (100) |
| Percentiles | median | large | 98.0 ±63 1.3× (100) | 96.7 ±12 1.1× (100) | 96.6 ±3.8 1.0× (100) | 98.1 ±1.9 1.2× (100) |
|  | median | small | 98.5 ±100 1.5× (99) | 96.2 ±16 1.1× (100) | 97.0 ±4.9 1.1× (100) | 98.0 ±2.2 1.2× (100) |
|  | 99th | large | none | 99.2 ±57 1.4× (23) | 98.7 ±13 1.2× (100) | 99.6 ±6.5 1.3× (100) |
|  | 99th | small | none | none | 98.3 ±20 1.4× (100) | 99.7 ±10 1.5× (100) |
|  | median of ties | large | 100.0 ±34 1.0× (100) | 100.0 ±17 1.0× (100) | 100.0 ±0.13 1.0× (100) | 100.0 ±0.13 1.0× (100) |
|  | median of ties | small | 100.0 ±50 1.0× (99) | 100.0 ±34 1.0× (100) | 100.0 ±0.13 1.0× (100) | 100.0 ±0.13 1.0× (100) |
| Variances | normal | large | none | 100.0 ±17 2.8× (28) | 100.0 ±7.4 2.9× (100) | 100.0 ±6.1 3.9× (100) |
|  | normal | small | none | none | 100.0 ±20 5.7× (82) | 100.0 ±16 7.8× (100) |
|  | lognormal deviation | large | none | 99.5 ±17 1.8× (25) | 99.4 ±4.2 1.5× (100) | 99.8 ±3.2 1.7× (100) |
|  | lognormal deviation | small | none | none | 100.0 ±19 3.5× (75) | 100.0 ±15 3.6× (98) |
|  | Pareto | large | none | 98.8 ±18 1.3× (20) | 99.5 ±8.1 1.6× (100) | 99.9 ±6.3 1.9× (100) |
|  | Pareto | small | none | none | 100.0 ±19 2.1× (34) | 100.0 ±20 3.3× (74) |
| COUNT(DISTINCT) of the shard key | keys | large | 97.4 ±43 1.1× (100) | 97.0 ±9.4 1.1× (100) | 95.9 ±2.8 1.1× (100) | 96.4 ±1.3 1.1× (100) |
|  | keys | small | 98.6 ±88 1.3× (100) | 96.2 ±16 1.1× (100) | 96.6 ±4.6 1.1× (100) | 96.5 ±2.2 1.1× (100) |
|  | total per key | large | 100.0 ±76 5.5× (17) | 100.0 ±7.8 2.0× (100) | 99.7 ±1.7 1.6× (100) | 100.0 ±1.1 2.1× (100) |
|  | total per key | small | none | 100.0 ±35 5.0× (100) | 100.0 ±4.5 2.5× (100) | 100.0 ±3.0 3.6× (100) |
| Focus on the busiest of Zipf groups | mean | large | 99.0 ±4.4 1.4× (100) | 96.3 ±0.78 1.1× (100) | 96.2 ±0.51 1.0× (100) | 95.6 ±0.11 1.0× (100) |
|  | mean | small | 100.0 ±9.8 1.9× (100) | 97.4 ±1.4 1.1× (100) | 96.5 ±0.89 1.1× (100) | 97.1 ±0.20 1.1× (100) |
| Aligned join, partners in different loads | total | large | 100.0 ±1296 6.7× (100) | 99.9 ±95 2.2× (100) | 99.7 ±26 1.7× (100) | 100.0 ±13 2.1× (100) |
|  | total | small | 100.0 ±3889 14.4× (100) | 100.0 ±254 4.1× (100) | 100.0 ±65 2.8× (100) | 100.0 ±38 4.0× (100) |
|  | mean | large | 100.0 ±1274 6.6× (100) | 100.0 ±92 2.2× (100) | 99.7 ±25 1.8× (100) | 99.9 ±13 2.1× (100) |
|  | mean | small | 100.0 ±4712 10.5× (100) | 100.0 ±247 4.2× (100) | 100.0 ±63 2.8× (100) | 100.0 ±37 4.1× (100) |
| Cached lookup | total | large | 100.0 ±99 2.1× (100) | 98.4 ±11 1.2× (100) | 97.5 ±3.9 1.1× (100) | 98.3 ±1.6 1.2× (100) |
|  | total | small | 100.0 ±181 2.6× (100) | 99.6 ±23 1.4× (100) | 98.5 ±7.2 1.2× (100) | 99.4 ±3.2 1.5× (100) |
|  | mean | large | 97.4 ±0.89 1.1× (100) | 95.9 ±0.18 1.0× (100) | 96.0 ±0.067 1.0× (100) | 96.9 ±0.026 1.1× (100) |
|  | mean | small | 99.6 ±1.8 1.4× (100) | 96.3 ±0.31 1.1× (100) | 96.6 ±0.11 1.1× (100) | 97.4 ±0.043 1.1× (100) |
| Cached lookup, with joined columns allowed | total | large | 100.0 ±99 2.1× (100) | 98.4 ±11 1.2× (100) | 97.5 ±3.9 1.1× (100) | 98.3 ±1.6 1.2× (100) |
|  | total | small | 100.0 ±181 2.6× (100) | 99.6 ±23 1.4× (100) | 98.5 ±7.2 1.2× (100) | 99.4 ±3.2 1.5× (100) |
|  | mean | large | 97.4 ±0.89 1.1× (100) | 95.9 ±0.18 1.0× (100) | 96.0 ±0.067 1.0× (100) | 96.9 ±0.026 1.1× (100) |
|  | mean | small | 99.6 ±1.8 1.4× (100) | 96.3 ±0.31 1.1× (100) | 96.6 ±0.11 1.1× (100) | 97.4 ±0.043 1.1× (100) |
| A lookup's filter, measured and carried to the sampled table | total | large | 99.8 ±72 1.8× (100) | 97.2 ±9.5 1.1× (100) | 96.8 ±2.6 1.1× (100) | 98.6 ±1.3 1.2× (100) |
|  | mean | large | 96.2 ±20 1.1× (100) | 95.2 ±4.5 1.0× (100) | 97.0 ±1.3 1.1× (100) | 97.0 ±0.65 1.1× (100) |
| A lookup's filter, measured and carried to the sampled table, with joined columns allowed | total | large | 100.0 ±73 1.9× (100) | 97.4 ±9.5 1.2× (100) | 95.6 ±2.6 1.0× (100) | 97.6 ±1.3 1.3× (100) |
|  | mean | large | 95.6 ±20 1.0× (100) | 96.6 ±4.5 1.1× (100) | 95.2 ±1.4 1.0× (100) | 95.4 ±0.65 1.0× (100) |
| An extreme value in a lookup | total | large | 95.2 ±0.15 1.0× (100) | 96.0 ±0.034 1.1× (100) | 95.8 ±0.010 1.0× (100) | 98.0 ±0.0049 1.1× (100) |
|  | mean | large | 95.2 ±7.8 1.0× (100) | 94.8 ±1.8 1.0× (100) | 95.2 ±0.53 1.0× (100) | 98.0 ±0.26 1.2× (100) |
| An extreme value in a lookup, with joined columns allowed | total | large | 95.2 ±0.15 1.0× (100) | 96.0 ±0.034 1.1× (100) | 95.8 ±0.010 1.0× (100) | 98.0 ±0.0049 1.1× (100) |
|  | mean | large | 95.2 ±7.8 1.0× (100) | 94.8 ±1.8 1.0× (100) | 95.2 ±0.53 1.0× (100) | 98.0 ±0.26 1.2× (100) |
| An extreme value in a lookup, met more often | total | large | 95.0 ±0.0010 1.0× (100) | 94.0 ±0.0002 0.9× (100) | 94.0 ±0.0002 0.9× (100) | 94.0 ±0.0000 1.0× (100) |
| An extreme value in a lookup, met more often, with joined columns allowed | total | large | 96.0 ±0.0009 1.1× (100) | 96.0 ±0.0002 1.0× (100) | 96.0 ±0.0002 1.0× (100) | 97.0 ±0.0000 1.1× (100) |
| An extreme partner of 40 extreme rows and 4 ordinary ones | margin | large | 98.0 ±2.8 1.2× (100) | 96.0 ±0.58 1.1× (100) | 96.0 ±0.58 1.1× (100) | 99.0 ±0.082 1.2× (100) |
| An extreme partner of 40 extreme rows and 4 ordinary ones, with joined columns allowed | margin | large | 98.0 ±2.8 1.2× (100) | 96.0 ±0.58 1.1× (100) | 96.0 ±0.58 1.1× (100) | 99.0 ±0.082 1.2× (100) |
| An extreme partner whose 4 ordinary rows are in only one of 100 groups | margin | large | 100.0 ±84 2.2× (100) | 99.0 ±17 2.0× (100) | 100.0 ±5.1 2.0× (100) | 100.0 ±2.5 1.8× (100) |
| An extreme partner whose 4 ordinary rows are in only one of 100 groups, with joined columns allowed | margin | large | 100.0 ±84 2.2× (100) | 99.0 ±17 2.0× (100) | 100.0 ±5.1 2.0× (100) | 100.0 ±2.5 1.8× (100) |
| Pareto values in a lookup | mean | large | 100.0 ±153 2.0× (100) | 99.4 ±20 1.4× (100) | 99.2 ±5.5 1.3× (100) | 99.7 ±2.6 1.5× (100) |
|  | mean | small | 100.0 ±411 1.7× (100) | 100.0 ±41 2.1× (100) | 100.0 ±11 1.8× (100) | 100.0 ±5.5 2.3× (100) |
| Pareto values in a lookup, with joined columns allowed | mean | large | 100.0 ±153 2.0× (100) | 99.4 ±20 1.4× (100) | 99.2 ±5.5 1.3× (100) | 99.7 ±2.6 1.5× (100) |
|  | mean | small | 100.0 ±411 1.7× (100) | 100.0 ±41 2.1× (100) | 100.0 ±11 1.8× (100) | 100.0 ±5.5 2.3× (100) |
| A huge fan-out in a lookup | count | large | 95.0 ±0.23 1.0× (100) | 97.0 ±0.020 1.1× (100) | 97.0 ±0.020 1.1× (100) | 99.0 ±0.0028 1.1× (100) |
|  | mean | large | 95.0 ±0.87 0.9× (100) | 96.0 ±0.20 1.0× (100) | 96.0 ±0.20 1.0× (100) | 96.0 ±0.028 1.1× (100) |
| A huge fan-out in a lookup, with joined columns allowed | count | large | 95.0 ±0.23 1.0× (100) | 97.0 ±0.020 1.1× (100) | 97.0 ±0.020 1.1× (100) | 99.0 ±0.0028 1.1× (100) |
|  | mean | large | 95.0 ±0.87 0.9× (100) | 96.0 ±0.20 1.0× (100) | 96.0 ±0.20 1.0× (100) | 96.0 ±0.028 1.1× (100) |
| A costly default for rare rows with no partner | mean | large | 100.0 ±341 1.3× (100) | 100.0 ±36 1.5× (100) | 100.0 ±11 1.3× (100) | 97.0 ±6.1 1.1× (100) |
| A costly default for rare rows with no partner, with joined columns allowed | mean | large | 100.0 ±341 1.3× (100) | 100.0 ±36 1.5× (100) | 100.0 ±11 1.3× (100) | 97.0 ±6.1 1.1× (100) |
| A busy key with a modest fan-out, beside many NULL keys | count | large | 98.8 ±35 1.4× (100) | 96.3 ±5.4 1.1× (100) | 96.6 ±2.0 1.1× (100) | 96.3 ±0.76 1.1× (100) |
|  | count | small | 99.9 ±85 2.0× (100) | 97.2 ±9.1 1.1× (100) | 96.1 ±3.3 1.0× (100) | 96.7 ±1.3 1.1× (100) |
|  | total | large | 99.6 ±52 1.6× (100) | 97.3 ±6.5 1.1× (100) | 97.0 ±2.3 1.1× (100) | 97.0 ±0.93 1.1× (100) |
|  | total | small | 100.0 ±109 2.6× (100) | 98.3 ±12 1.2× (100) | 97.1 ±4.0 1.1× (100) | 98.0 ±1.7 1.2× (100) |
| A busy key with a modest fan-out, beside many NULL keys, with joined columns allowed | count | large | 98.8 ±35 1.4× (100) | 96.3 ±5.4 1.1× (100) | 96.6 ±2.0 1.1× (100) | 96.3 ±0.76 1.1× (100) |
|  | count | small | 99.9 ±85 2.0× (100) | 97.2 ±9.1 1.1× (100) | 96.1 ±3.3 1.0× (100) | 96.7 ±1.3 1.1× (100) |
|  | total | large | 99.6 ±52 1.6× (100) | 97.3 ±6.5 1.1× (100) | 97.0 ±2.3 1.1× (100) | 97.0 ±0.93 1.1× (100) |
|  | total | small | 100.0 ±109 2.6× (100) | 98.3 ±12 1.2× (100) | 97.1 ±4.0 1.1× (100) | 98.0 ±1.7 1.2× (100) |
| An extreme value in a lookup that no row joins | mean | large | 99.0 ±0.94 1.3× (100) | 96.9 ±0.18 1.1× (100) | 96.9 ±0.18 1.1× (100) | 97.2 ±0.025 1.1× (100) |
|  | mean | small | 100.0 ±2.0 1.7× (100) | 96.8 ±0.30 1.1× (100) | 96.8 ±0.30 1.1× (100) | 97.3 ±0.043 1.2× (100) |
| An extreme value in a lookup that no row joins, with joined columns allowed | mean | large | 99.0 ±0.94 1.3× (100) | 96.9 ±0.18 1.1× (100) | 96.9 ±0.18 1.1× (100) | 97.2 ±0.025 1.1× (100) |
|  | mean | small | 100.0 ±2.0 1.7× (100) | 96.8 ±0.30 1.1× (100) | 96.8 ±0.30 1.1× (100) | 97.3 ±0.043 1.2× (100) |
| Rows at the very end of a range that alone have 9 partners | mean | large | 100.0 ±375 1.6× (100) | 100.0 ±28 1.9× (100) | 99.8 ±6.6 1.5× (100) | 100.0 ±4.1 1.9× (100) |
|  | mean | small | 100.0 ±374 1.6× (100) | 100.0 ±28 2.0× (100) | 99.7 ±6.6 1.5× (100) | 100.0 ±4.1 1.9× (100) |
| Rows at the very end of a range that alone have 9 partners, with joined columns allowed | mean | large | 100.0 ±375 1.6× (100) | 100.0 ±28 1.9× (100) | 99.8 ±6.6 1.5× (100) | 100.0 ±4.1 1.9× (100) |
|  | mean | small | 100.0 ±374 1.6× (100) | 100.0 ±28 2.0× (100) | 99.7 ±6.6 1.5× (100) | 100.0 ±4.1 1.9× (100) |
| Rows at the very end of a range that alone have 9 partners, which are partitioned | mean | large | 100.0 ±375 1.6× (100) | 100.0 ±29 1.9× (100) | 99.8 ±6.6 1.5× (100) | 100.0 ±4.1 1.9× (100) |
|  | mean | small | 100.0 ±375 1.6× (100) | 100.0 ±28 2.0× (100) | 99.7 ±6.6 1.5× (100) | 100.0 ±4.1 1.9× (100) |
| Gathered lookup | total | large | 100.0 ±644 3.2× (100) | 100.0 ±77 4.9× (100) | 100.0 ±20 3.5× (100) | 100.0 ±11 5.1× (100) |
|  | total | small | 100.0 ±1762 2.3× (100) | 100.0 ±147 6.0× (100) | 100.0 ±50 7.0× (100) | 100.0 ±21 5.8× (100) |
|  | mean | large | 100.0 ±77 7.4× (100) | 100.0 ±5.2 2.4× (100) | 100.0 ±1.4 1.9× (100) | 100.0 ±0.75 2.4× (100) |
|  | mean | small | 100.0 ±149 8.4× (100) | 100.0 ±14 4.2× (100) | 100.0 ±3.5 3.0× (100) | 100.0 ±1.9 4.4× (100) |
| Gathered lookup, with joined columns allowed | total | large | 100.0 ±644 3.2× (100) | 100.0 ±77 4.9× (100) | 100.0 ±20 3.5× (100) | 100.0 ±11 5.1× (100) |
|  | total | small | 100.0 ±1762 2.3× (100) | 100.0 ±147 6.0× (100) | 100.0 ±50 7.0× (100) | 100.0 ±21 5.8× (100) |
|  | mean | large | 100.0 ±77 7.4× (100) | 100.0 ±5.2 2.4× (100) | 100.0 ±1.4 1.9× (100) | 100.0 ±0.75 2.4× (100) |
|  | mean | small | 100.0 ±149 8.4× (100) | 100.0 ±14 4.2× (100) | 100.0 ±3.5 3.0× (100) | 100.0 ±1.9 4.4× (100) |
| Gathered lookup with a huge fan-out | count | large | 95.5 ±4.1 1.0× (100) | 95.5 ±0.90 1.0× (100) | 95.5 ±0.90 1.0× (100) | 97.2 ±0.13 1.1× (100) |
|  | mean | large | 100.0 ±2.0 2.1× (100) | 97.2 ±0.26 1.1× (100) | 97.2 ±0.26 1.1× (100) | 97.2 ±0.037 1.1× (100) |
| Gathered lookup with a huge fan-out, with joined columns allowed | count | large | 95.5 ±4.1 1.0× (100) | 95.5 ±0.90 1.0× (100) | 95.5 ±0.90 1.0× (100) | 97.2 ±0.13 1.1× (100) |
|  | mean | large | 100.0 ±2.0 2.1× (100) | 97.2 ±0.26 1.1× (100) | 97.2 ±0.26 1.1× (100) | 97.2 ±0.037 1.1× (100) |
| Partitioned lookup with one huge fee | mean | large | 98.0 ±0.32 1.3× (100) | 94.0 ±0.042 1.0× (100) | 94.0 ±0.042 1.0× (100) | 93.0 ±0.0056 0.9× (100) |
| Partitioned lookup with one key of 300 rows | count | large | 96.6 ±17 1.1× (100) | 95.8 ±3.9 1.0× (100) | 96.2 ±1.2 1.1× (100) | 96.4 ±0.56 1.1× (100) |
|  | count | small | 96.9 ±29 1.1× (100) | 96.2 ±6.4 1.1× (100) | 95.4 ±1.9 1.0× (100) | 95.9 ±0.91 1.0× (100) |
|  | total | large | 97.2 ±18 1.1× (100) | 95.7 ±4.0 1.0× (100) | 96.3 ±1.2 1.1× (100) | 96.3 ±0.57 1.1× (100) |
|  | total | small | 98.3 ±32 1.2× (100) | 96.6 ±6.6 1.1× (100) | 95.8 ±2.0 1.0× (100) | 95.7 ±0.94 1.0× (100) |
| Partitioned lookup with a huge fan-out | count | large | 95.8 ±4.3 1.1× (100) | 96.2 ±0.90 1.0× (100) | 96.2 ±0.90 1.0× (100) | 97.2 ±0.13 1.1× (100) |
|  | mean | large | 100.0 ±2.5 2.6× (100) | 98.0 ±0.28 1.2× (100) | 98.0 ±0.28 1.2× (100) | 98.0 ±0.040 1.2× (100) |
| Two partitioned lookups in a chain, with an extreme value in the far one | total | large | 99.0 ±0.17 1.2× (100) | 96.2 ±0.034 1.1× (100) | 96.2 ±0.034 1.1× (100) | 96.0 ±0.0048 1.1× (100) |
| Shuffled join, many to many | count | large | 100.0 ±17 1.9× (100) | 97.2 ±2.0 1.2× (100) | 96.2 ±1.8 1.1× (100) | 95.8 ±0.18 1.0× (100) |
|  | mean near zero | large | 100.0 ±6106 15.0× (100) | 100.0 ±1626 4.6× (100) | 100.0 ±1366 4.2× (100) | 97.0 ±142 1.1× (100) |
|  | Pareto total | large | 100.0 ±2254 6.4× (100) | 100.0 ±166 36.6× (100) | 100.0 ±165 39.1× (100) | 100.0 ±2.2 6.8× (100) |
| Shuffled join, sparse | count | large | 100.0 ±1367 1.0× (100) | 100.0 ±166 2.7× (100) | 99.9 ±12 1.8× (100) | 99.1 ±2.7 1.4× (100) |
|  | count | small | none | 100.0 ±378 2.2× (100) | 100.0 ±30 2.7× (100) | 100.0 ±6.1 1.9× (100) |
|  | mean | large | 100.0 ±694664 1.7× (100) | 100.0 ±213017 1.9× (100) | 100.0 ±3487 8.9× (100) | 100.0 ±696 39.1× (100) |
|  | mean | small | none | 100.0 ±304408 1.5× (100) | 100.0 ±9901 5.0× (100) | 100.0 ±1936 25.0× (100) |
| Shuffled join, sparse with 400 hot keys | count | large | 100.0 ±905 1.4× (100) | 100.0 ±34 1.8× (100) | 99.0 ±5.1 1.2× (100) | 96.0 ±0.30 1.0× (100) |
|  | mean | large | 100.0 ±400837 1.3× (100) | 100.0 ±9620 5.3× (100) | 100.0 ±1144 19.9× (100) | 100.0 ±32 50.3× (100) |
| Shuffled join, sparse with Zipf keys | count | large | 100.0 ±4973 1.6× (100) | 100.0 ±349 6.3× (100) | 100.0 ±100 18.8× (100) | 96.0 ±0.31 1.1× (100) |
|  | mean | large | 100.0 ±485431 2.1× (100) | 100.0 ±201656 6.4× (100) | 100.0 ±124183 27.2× (100) | 100.0 ±35 39.2× (100) |
| Shuffled join, sparse with wide rows that wait behind key filters | count | large | 100.0 ±905 1.4× (100) | 100.0 ±34 1.8× (100) | 98.0 ±7.5 1.1× (100) | 96.0 ±0.30 1.0× (100) |
|  | mean | large | 100.0 ±2650 1.6× (100) | 100.0 ±626 9.3× (100) | 100.0 ±146 42.6× (100) | 100.0 ±2.0 6.3× (100) |
| Shuffled join, groups that are mostly one hot key | count | large | 100.0 ±608 1.9× (100) | 99.7 ±17 1.5× (100) | 98.5 ±3.9 1.2× (100) | 97.5 ±0.42 1.1× (100) |
|  | count | small | 100.0 ±1797 1.5× (100) | 100.0 ±37 2.4× (100) | 99.8 ±6.6 1.6× (100) | 98.5 ±0.83 1.3× (100) |
|  | mean | large | 100.0 ±45903 1.6× (100) | 100.0 ±1687 8.5× (100) | 100.0 ±295 28.0× (100) | 100.0 ±48 62.8× (100) |
|  | mean | small | 100.0 ±61038 1.4× (100) | 100.0 ±4437 5.9× (100) | 100.0 ±701 21.8× (100) | 100.0 ±114 >99× (100) |
|  | mean, unsteady in the key | large | 100.0 ±136 4.9× (100) | 100.0 ±19 6.4× (100) | 100.0 ±2.9 3.5× (100) | 99.7 ±0.31 1.7× (100) |
|  | mean, unsteady in the key | small | 100.0 ±136 4.0× (100) | 100.0 ±53 12.9× (100) | 100.0 ±7.7 6.7× (100) | 100.0 ±0.79 3.2× (100) |
| Shuffled join, one key hot on both sides | Pareto mean | large | 100.0 ±4685 1.6× (100) | 100.0 ±113 4.7× (100) | 100.0 ±36 12.8× (100) | 100.0 ±6.1 6.3× (100) |
| Shuffled join, a hub among right rows that are deferred | count | large | 100.0 ±1497 1.3× (100) | 100.0 ±108 2.0× (100) | 99.5 ±29 1.5× (100) | 100.0 ±15 1.8× (100) |
|  | total | large | 100.0 ±25403 1.3× (100) | 100.0 ±789 2.4× (100) | 100.0 ±169 2.4× (100) | 100.0 ±115 1.7× (100) |
| Shuffled join, outliers in short shard keys that share a join key with few partners | total | large | 100.0 ±966265 1.1× (100) | 100.0 ±1105 1.3× (100) | 100.0 ±162 1.2× (100) | 100.0 ±0.049 13.6× (100) |
| Shuffled join, right outliers that share a key with few partners, with no search | total | large | 100.0 ±330 33.7× (100) | 100.0 ±35 6.7× (100) | 100.0 ±8.8 4.9× (100) | 100.0 ±5.0 6.5× (100) |
| Shuffled join, a right side that is read by keys and has a heavy tail, with no search | count | large | 100.0 ±446 2.6× (100) | 100.0 ±23 2.8× (100) | 100.0 ±4.2 3.5× (100) | 100.0 ±5.0 16.2× (100) |
|  | Pareto mean | large | 100.0 ±106423 1.6× (100) | 100.0 ±237 7.6× (100) | 100.0 ±71 21.4× (100) | 100.0 ±81 93.3× (100) |
|  | total | large | 100.0 ±139724 1.6× (100) | 100.0 ±2760 9.0× (100) | 100.0 ±519 21.3× (100) | 100.0 ±630 9.9× (100) |
| Shuffled join, extremes that only an expression makes | quotient | large | 100.0 ±4574 2.4× (100) | 100.0 ±273 10.9× (100) | 100.0 ±86 22.0× (100) | 100.0 ±0.54 10.6× (100) |
|  | EXP | large | 100.0 ±7079 3.6× (100) | 100.0 ±399 18.6× (100) | 100.0 ±118 55.5× (100) | 100.0 ±0.87 8.3× (100) |
|  | product | large | 100.0 ±640544 1.0× (100) | 100.0 ±5617 2.1× (100) | 100.0 ±1114 4.9× (100) | 100.0 ±10 1.4× (100) |
|  | rare CASE | large | 100.0 ±121009 >99× (100) | 100.0 ±5104 4.1× (100) | 100.0 ±1035 16.1× (100) | 100.0 ±13 8.5× (100) |
| Shuffled join, values that are huge only for small groups | mean | large | 100.0 ±83 2.4× (100) | 100.0 ±13 3.2× (100) | 99.6 ±1.1 1.6× (100) | 99.8 ±0.32 1.6× (100) |
|  | mean | small | 100.0 ±75833 >99× (100) | 100.0 ±19698 1.3× (100) | 100.0 ±354 3.4× (100) | 100.0 ±140 10.0× (100) |
| Shuffled join, a hot key that varies far more than the rest of its group | mean | large | 100.0 ±1.6 3.4× (100) | 96.0 ±0.13 1.1× (100) | 96.0 ±0.13 1.1× (100) | 98.0 ±0.017 1.3× (100) |
| Shuffled join, many to many, focused by the analyst | count | large | 100.0 ±362 4.0× (100) | 100.0 ±40 3.8× (100) | 99.7 ±11 2.1× (100) | 98.7 ±0.96 1.4× (100) |
|  | mean | large | 100.0 ±212728 2.7× (100) | 100.0 ±1381 12.0× (100) | 100.0 ±357 33.8× (100) | 100.0 ±20 19.0× (100) |
| Shuffled join, sparse, focused by the analyst | count | large | 100.0 ±3485 1.1× (100) | 100.0 ±201 3.6× (100) | 100.0 ±34 3.5× (100) | 98.3 ±1.6 1.2× (100) |
|  | mean | large | 100.0 ±3988 1.2× (100) | 100.0 ±3187 3.9× (100) | 100.0 ±353 21.0× (100) | 100.0 ±31 23.3× (100) |
| A date plus a number of days | late | large | none | none | none | none |
|  | total | large | none | none | none | none |
|  | yr | large | none | none | none | none |
| A capped division by zero | rare | large | 99.0 ±0.31 1.2× (100) | 96.0 ±0.072 1.0× (100) | 96.0 ±0.072 1.0× (100) | 96.0 ±0.010 1.1× (100) |
|  | often | large | 96.0 ±3.1 1.0× (100) | 96.0 ±0.74 1.0× (100) | 96.0 ±0.74 1.0× (100) | 99.0 ±0.10 1.2× (100) |
|  | total | large | 96.0 ±3.1 1.0× (100) | 96.0 ±0.74 1.0× (100) | 96.0 ±0.74 1.0× (100) | 99.0 ±0.10 1.2× (100) |
| A median of quotients, some 0/0 | median | large | 100.0 ±4.2 1.0× (100) | 100.0 ±1.6 1.6× (100) | 100.0 ±0.73 1.7× (100) | 100.0 ±0.15 1.9× (100) |
| Keys with no partner, grouped by the partner's key | count | large | 97.0 ±1.2 1.1× (100) | 94.0 ±0.071 0.9× (100) | 94.0 ±0.071 0.9× (100) | 95.0 ±0.010 1.0× (100) |
|  | total | large | 99.0 ±1.3 1.1× (100) | 99.0 ±0.13 1.1× (100) | 99.0 ±0.13 1.1× (100) | 96.0 ±0.018 1.0× (100) |
| One restless key among steady ones, cut into blocks | rate | large | 100.0 ±165 1.7× (100) | 97.5 ±43 1.2× (100) | 97.2 ±6.7 1.1× (100) | 98.8 ±2.8 1.3× (100) |
|  | rate | small | 100.0 ±165 1.8× (100) | 97.6 ±43 1.2× (100) | 96.7 ±6.7 1.1× (100) | 98.2 ±2.8 1.2× (100) |
|  | mean | large | 100.0 ±1.3 1.3× (100) | 96.3 ±0.31 1.1× (100) | 95.7 ±0.050 1.0× (100) | 98.1 ±0.020 1.2× (100) |
|  | mean | small | 100.0 ±1.3 1.3× (100) | 96.3 ±0.31 1.1× (100) | 96.7 ±0.050 1.1× (100) | 97.2 ±0.020 1.1× (100) |
| A restless hot key of 250 rows | mean | large | 100.0 ±7.5 2.4× (100) | 97.6 ±0.96 1.1× (100) | 96.5 ±0.60 1.1× (100) | 97.6 ±0.14 1.1× (100) |
|  | mean | small | 100.0 ±7.6 2.4× (100) | 96.2 ±0.97 1.1× (100) | 96.1 ±0.60 1.1× (100) | 98.0 ±0.14 1.2× (100) |
| An outlier in a lookup that has its own fan-out | total | large | 100.0 ±3140 1.3× (100) | 100.0 ±145 2.5× (100) | 100.0 ±52 2.2× (100) | 100.0 ±21 1.8× (100) |
|  | total | small | 100.0 ±3142 1.3× (100) | 100.0 ±145 2.5× (100) | 100.0 ±52 2.2× (100) | 100.0 ±21 1.8× (100) |
|  | mean | large | 100.0 ±33321 1.2× (100) | 100.0 ±865 2.2× (100) | 99.7 ±56 2.1× (100) | 100.0 ±30 3.5× (100) |
|  | mean | small | 100.0 ±33355 1.2× (100) | 100.0 ±873 2.2× (100) | 99.3 ±56 2.1× (100) | 100.0 ±30 3.5× (100) |
| An outlier in a lookup that has its own fan-out, with joined columns allowed | total | large | 100.0 ±3140 1.3× (100) | 100.0 ±145 2.5× (100) | 100.0 ±52 2.2× (100) | 100.0 ±21 1.8× (100) |
|  | total | small | 100.0 ±3148 1.3× (100) | 100.0 ±145 2.5× (100) | 100.0 ±52 2.0× (100) | 100.0 ±21 1.8× (100) |
|  | mean | large | 100.0 ±33336 1.2× (100) | 100.0 ±869 2.2× (100) | 99.4 ±56 2.1× (100) | 100.0 ±30 3.5× (100) |
|  | mean | small | 100.0 ±33324 1.2× (100) | 100.0 ±872 2.2× (100) | 99.1 ±56 2.0× (100) | 100.0 ±30 3.5× (100) |
| Products of means near zero | product | large | 100.0 ±2226 4.7× (100) | 100.0 ±308 1.8× (100) | 98.5 ±66 1.3× (100) | 98.0 ±23 1.2× (100) |
|  | product | small | 100.0 ±2240 4.7× (100) | 100.0 ±287 1.8× (100) | 98.7 ±65 1.3× (100) | 98.1 ±23 1.2× (100) |
|  | square | large | 100.0 ±1744 3.5× (100) | 99.3 ±301 1.5× (100) | 97.6 ±84 1.2× (100) | 97.4 ±31 1.2× (100) |
|  | square | small | 100.0 ±1720 3.4× (100) | 99.2 ±304 1.5× (100) | 98.0 ±78 1.2× (100) | 97.3 ±29 1.1× (100) |
| Two tables with the same shard key, joined on another column | count | large | 100.0 ±89 2.9× (100) | 99.0 ±3.1 1.4× (100) | 99.0 ±0.74 1.4× (100) | 98.0 ±0.066 1.5× (100) |
| LIMIT under an order that begins with a key | mean | large | 99.7 ±52 1.5× (100) | 99.7 ±20 1.2× (100) | 99.7 ±4.6 1.3× (100) | 99.0 ±1.3 1.6× (100) |
| LIMIT by an estimate after a tie | mean | large | 98.7 ±49 1.3× (100) | 99.0 ±20 1.1× (100) | 98.7 ±3.6 1.2× (100) | 97.7 ±1.2 1.3× (100) |
| LIMIT by a comparison | mean | large | 100.0 ±83 2.9× (100) | 100.0 ±28 1.8× (100) | 100.0 ±5.0 2.0× (100) | 100.0 ±1.5 2.3× (100) |
| HAVING with IN | mean | large | 100.0 ±67 3.5× (100) | 100.0 ±20 1.3× (100) | none | none |
|  | mean | small | 100.0 ±68 3.5× (100) | none | none | none |
| The lowest 5 of 400 equal counts | n | large | 97.4 ±93 1.1× (100) | 97.6 ±24 1.1× (100) | 98.6 ±4.8 1.1× (100) | 97.6 ±1.3 1.2× (100) |
| Shares of the total | share | large | 99.8 ±71 1.9× (100) | 97.1 ±9.7 1.1× (100) | 97.7 ±1.3 1.2× (100) | 97.7 ±1.3 1.2× (100) |
|  | share | small | 100.0 ±180 3.0× (100) | 98.7 ±18 1.3× (100) | 99.1 ±2.5 1.3× (100) | 99.1 ±2.5 1.3× (100) |
|  | Pareto share | large | 100.0 ±148 2.7× (100) | 98.7 ±14 1.3× (100) | 99.3 ±1.8 1.4× (100) | 99.3 ±1.8 1.4× (100) |
|  | Pareto share | small | 100.0 ±428 5.2× (100) | 100.0 ±31 1.8× (100) | 99.9 ±4.3 2.0× (100) | 99.9 ±4.3 2.0× (100) |
|  | of a total near zero | large | none | none | none | none |
|  | of a total near zero | small | none | none | none | none |
| A share that is nearly all, but for a group that is seldom met | share | large | 100.0 ±0.30 25.0× (100) | 100.0 ±0.019 5.9× (100) | 100.0 ±0.0027 5.6× (100) | 100.0 ±0.0027 5.6× (100) |
|  | filtered | large | 100.0 ±0.30 25.0× (100) | 100.0 ±0.019 5.9× (100) | 100.0 ±0.0027 5.6× (100) | 100.0 ±0.0027 5.6× (100) |
|  | total | large | 98.0 ±0.78 1.1× (100) | 97.0 ±0.17 1.1× (100) | 94.0 ±0.024 1.0× (100) | 94.0 ±0.024 1.0× (100) |
|  | greatest mean | large | none | none | none | none |
|  | kinds | large | 100.0 ±11398 >99× (100) | 100.0 ±712 >99× (100) | 100.0 ±102 >99× (100) | 100.0 ±102 >99× (100) |
| This month against last | change | large | 99.8 ±467 1.7× (95) | 97.4 ±223 1.2× (95) | 97.1 ±108 1.1× (95) | 97.5 ±42 1.1× (95) |
|  | change | small | 99.8 ±663 1.7× (100) | 98.0 ±171 1.2× (100) | 96.2 ±59 1.1× (100) | 97.5 ±24 1.2× (100) |
|  | year on year | large | none | 97.8 ±10 1.2× (40) | 96.9 ±3.7 1.1× (40) | 97.4 ±1.4 1.1× (40) |
|  | year on year | small | none | 97.8 ±10 1.2× (100) | 96.2 ±3.8 1.1× (100) | 97.5 ±1.4 1.1× (100) |
|  | running | large | 97.4 ±9.1 1.1× (100) | 94.1 ±2.0 0.9× (100) | 96.4 ±0.79 1.1× (100) | 97.0 ±0.27 1.1× (100) |
|  | running | small | 96.8 ±5.3 1.2× (100) | 94.2 ±1.2 0.9× (100) | 97.5 ±0.44 1.1× (100) | 95.2 ±0.16 1.0× (100) |
|  | moving | large | 98.6 ±20 1.2× (100) | 97.3 ±4.0 1.1× (100) | 96.4 ±1.5 1.0× (100) | 96.7 ±0.55 1.1× (100) |
|  | moving | small | 99.2 ±20 1.3× (100) | 98.2 ±4.1 1.2× (100) | 96.2 ±1.5 1.1× (100) | 96.5 ±0.55 1.0× (100) |
| Each month of the year against all twelve | above the mean of means | large | 99.8 ±515 1.5× (100) | 97.4 ±323 1.1× (100) | 97.2 ±331 1.1× (100) | 97.5 ±79 1.1× (100) |
|  | share of the greatest | large | none | 100.0 ±18 2.7× (100) | 100.0 ±17 2.7× (100) | 100.0 ±2.0 2.1× (100) |
| Windows over groups of which many are unseen | row before | large | 98.0 ±45 1.3× (95) | 95.9 ±9.2 1.0× (95) | 96.6 ±2.1 1.1× (95) | 96.4 ±1.3 1.1× (95) |
|  | row before | small | 100.0 ±148 2.3× (100) | 98.0 ±18 1.2× (100) | 97.1 ±3.6 1.1× (100) | 97.2 ±2.3 1.1× (100) |
|  | running | large | 97.5 ±9.2 1.2× (100) | 96.5 ±1.6 1.1× (100) | 97.6 ±0.38 1.2× (100) | 95.0 ±0.24 1.0× (100) |
|  | running | small | 100.0 ±11 2.4× (100) | 96.0 ±1.5 1.1× (100) | 98.8 ±0.31 1.3× (100) | 95.3 ±0.19 1.0× (100) |
|  | from the far end | large | 98.0 ±2.1 1.3× (100) | 97.0 ±0.46 1.1× (100) | 97.7 ±0.11 1.2× (100) | 95.1 ±0.067 1.0× (100) |
|  | from the far end | small | 100.0 ±5.7 2.4× (100) | 96.1 ±0.68 1.1× (100) | 98.8 ±0.14 1.3× (100) | 94.8 ±0.087 1.0× (100) |
|  | mean | large | none | 100.0 ±32 3.3× (100) | 100.0 ±7.7 1.7× (100) | 100.0 ±3.0 1.3× (100) |
|  | mean | small | none | 100.0 ±32 3.3× (100) | 100.0 ±7.7 1.7× (100) | 100.0 ±3.0 1.3× (100) |
| Ranks of unequal groups | rank | large | 100.0 ±158 2.7× (100) | 100.0 ±31 3.5× (100) | 100.0 ±9.4 >99× (100) | 100.0 ±6.2 >99× (100) |
|  | rank | small | 100.0 ±62 1.2× (100) | 100.0 ±37 1.7× (100) | 100.0 ±13 2.5× (100) | 100.0 ±7.9 2.5× (100) |
|  | total | large | 99.8 ±71 1.8× (100) | 97.1 ±9.7 1.1× (100) | 96.7 ±2.6 1.1× (100) | 97.7 ±1.4 1.2× (100) |
|  | total | small | 100.0 ±139 2.8× (100) | 98.8 ±18 1.3× (100) | 98.2 ±4.7 1.2× (100) | 99.0 ±2.5 1.3× (100) |
| The top 3 ranks of 400 equal groups | rank | large | 100.0 ±9988 1.1× (100) | 100.0 ±9988 1.3× (100) | 100.0 ±9988 1.0× (100) | 100.0 ±9462 1.0× (100) |
|  | mean | large | 100.0 ±246 4.0× (100) | 100.0 ±17 3.0× (100) | 100.0 ±3.8 2.5× (100) | 100.0 ±2.3 3.7× (100) |
| The best of 40 equal groups in each of 10 partitions | total | large | 100.0 ±167 1.8× (100) | 100.0 ±40 1.7× (100) | 100.0 ±14 1.8× (100) | 100.0 ±5.9 2.2× (100) |
| Groups above the mean of 400 equal ones | total | large | 100.0 ±237 1.9× (100) | 99.8 ±52 2.1× (100) | 99.4 ±14 1.5× (100) | 99.0 ±5.4 1.7× (100) |
|  | total | small | 100.0 ±238 1.9× (100) | 99.9 ±51 2.1× (100) | 99.4 ±14 1.6× (100) | none |
| Aggregates of 400 equal groups | greatest | large | 100.0 ±148 1.7× (100) | 100.0 ±38 1.8× (100) | 100.0 ±11 2.1× (100) | 100.0 ±5.8 2.5× (100) |
|  | least mean | large | 100.0 ±129 3.2× (91) | 100.0 ±16 2.8× (100) | 100.0 ±3.3 3.6× (100) | 100.0 ±2.1 5.3× (100) |
|  | mean | large | 97.0 ±0.83 1.1× (100) | 97.0 ±0.18 1.1× (100) | 93.0 ±0.049 1.0× (100) | 95.0 ±0.025 1.0× (100) |
|  | total of some that are NULL | large | 99.0 ±8.3 1.2× (100) | 95.0 ±1.8 1.0× (100) | 96.0 ±0.48 1.2× (100) | 98.0 ±0.25 1.1× (100) |
|  | how many are not | large | 100.0 ±49 1.6× (100) | 100.0 ±39 1.7× (100) | 100.0 ±17 3.3× (100) | 100.0 ±13 6.8× (100) |
| A total of the groups that pass a HAVING | total | large | 99.8 ±72 1.8× (100) | 97.1 ±9.7 1.1× (100) | 97.7 ±1.4 1.2× (100) | 97.7 ±1.4 1.2× (100) |
|  | total | small | 100.0 ±254 2.5× (100) | 99.1 ±19 1.5× (100) | 99.1 ±2.2 1.3× (100) | 99.1 ±2.2 1.3× (100) |
|  | of all that pass | large | none | none | none | none |
|  | of all that pass | small | none | none | none | none |
| ROLLUP with NULL keys | Pareto total | large | 99.9 ±246 2.6× (100) | 99.5 ±21 1.5× (100) | 98.3 ±5.7 1.3× (100) | 99.2 ±2.8 1.5× (100) |
|  | Pareto total | small | 99.9 ±316 2.8× (100) | 99.5 ±21 1.5× (100) | 98.5 ±6.0 1.3× (100) | 99.2 ±2.9 1.5× (100) |
|  | mean | large | 99.9 ±102 2.1× (100) | 98.0 ±11 1.2× (100) | 97.2 ±3.4 1.1× (100) | 98.0 ±1.5 1.3× (100) |
|  | mean | small | 99.8 ±129 2.2× (100) | 98.7 ±12 1.3× (100) | 98.4 ±3.5 1.2× (100) | 98.9 ±1.6 1.3× (100) |
|  | count | large | 98.3 ±32 1.2× (100) | 96.4 ±7.1 1.1× (100) | 96.2 ±2.6 1.1× (100) | 95.9 ±1.0 1.0× (100) |
|  | count | small | 97.9 ±36 1.3× (100) | 97.0 ±7.5 1.1× (100) | 96.5 ±2.7 1.1× (100) | 96.1 ±1.1 1.1× (100) |
| A CTE joined to itself | growth | large | 100.0 ±127 4.8× (3) | 98.3 ±29 1.3× (99) | 98.1 ±2.9 1.2× (100) | 98.1 ±2.9 1.2× (100) |
|  | growth | small | none | 100.0 ±128 4.7× (20) | 99.6 ±5.9 1.5× (100) | 99.6 ±5.9 1.5× (100) |
|  | change | large | 100.0 ±773 2.2× (100) | 97.9 ±362 1.2× (100) | 98.1 ±117 1.2× (100) | 98.1 ±117 1.2× (100) |
|  | change | small | 100.0 ±1307 4.1× (100) | 99.5 ±428 1.5× (100) | 99.6 ±200 1.5× (100) | 99.6 ±200 1.5× (100) |
|  | ratio of means near zero | large | none | none | none | none |
|  | ratio of means near zero | small | none | none | none | none |
| A join of two tables' groups | ratio | large | none | 100.0 ±68 5.5× (5) | 99.7 ±29 2.6× (15) | 99.7 ±29 2.6× (15) |
|  | ratio | small | none | none | none | none |
|  | difference | large | 100.0 ±96 2.3× (100) | 98.2 ±11 1.2× (100) | 98.7 ±1.5 1.3× (100) | 98.7 ±1.5 1.3× (100) |
|  | difference | small | 100.0 ±254 4.2× (100) | 99.5 ±22 1.5× (100) | 99.7 ±3.0 1.5× (100) | 99.7 ±3.0 1.5× (100) |
| Groups joined to a small table, and summed again | total | large | 100.0 ±96 2.0× (100) | 97.8 ±12 1.2× (100) | 97.8 ±1.6 1.2× (100) | 97.8 ±1.6 1.2× (100) |
|  | total | small | 100.0 ±252 3.7× (100) | 99.3 ±23 1.4× (100) | 99.6 ±3.2 1.4× (100) | 99.6 ±3.2 1.4× (100) |
|  | mean | large | 99.9 ±115 2.5× (41) | 98.8 ±9.5 1.3× (100) | 98.8 ±1.3 1.3× (100) | 98.8 ±1.3 1.3× (100) |
|  | mean | small | none | 99.9 ±20 1.6× (100) | 99.9 ±2.8 1.6× (100) | 99.9 ±2.8 1.6× (100) |
|  | weighted | large | none | none | none | none |
|  | weighted | small | none | 100.0 ±30 7.2× (5) | 100.0 ±22 6.4× (5) | 100.0 ±22 6.4× (5) |
| UNION ALL of two tables | total | large | 100.0 ±107 2.7× (100) | 99.0 ±9.7 1.4× (100) | 98.7 ±2.4 1.2× (100) | 99.5 ±1.3 1.4× (100) |
|  | total | small | 100.0 ±302 5.4× (100) | 99.8 ±23 1.8× (100) | 99.7 ±5.2 1.6× (100) | 100.0 ±3.2 2.0× (100) |
|  | mean | large | 100.0 ±104 2.8× (100) | 99.1 ±8.8 1.4× (100) | 99.0 ±2.1 1.3× (100) | 99.3 ±1.2 1.5× (100) |
|  | mean | small | 100.0 ±296 5.7× (100) | 100.0 ±22 1.9× (100) | 99.9 ±4.7 1.6× (100) | 99.9 ±3.0 2.2× (100) |
| FULL JOIN | count | large | 99.4 ±67 1.4× (100) | 97.3 ±11 1.1× (100) | 96.2 ±5.4 1.1× (100) | 96.7 ±1.6 1.1× (100) |
|  | count | small | 100.0 ±321 3.1× (100) | 98.7 ±20 1.2× (100) | 97.2 ±9.4 1.1× (100) | 97.6 ±2.8 1.2× (100) |
|  | total | large | 100.0 ±1407 6.2× (100) | 100.0 ±99 2.1× (100) | 99.8 ±36 1.7× (100) | 100.0 ±14 2.1× (100) |
|  | total | small | 100.0 ±8167 21.4× (100) | 100.0 ±296 4.1× (100) | 100.0 ±96 2.9× (100) | 100.0 ±40 4.0× (100) |
| Shares of a shuffled join | share | large | none | 100.0 ±4243 >99× (100) | 100.0 ±246 60.0× (100) | 100.0 ±9.2 8.5× (100) |
|  | share | small | none | 100.0 ±11790 >99× (100) | 100.0 ±675 >99× (100) | 100.0 ±25 16.9× (100) |
| COUNT(DISTINCT) of other columns | Zipf values | large | 100.0 ±712 2.1× (100) | 100.0 ±127 1.5× (100) | 100.0 ±32 1.2× (100) | 99.5 ±5.9 1.1× (100) |
|  | Zipf values | small | 100.0 ±812 1.9× (100) | 100.0 ±134 1.4× (100) | 99.9 ±34 1.2× (100) | 98.9 ±6.5 1.1× (100) |
|  | total | large | 100.0 ±71 1.8× (100) | 97.6 ±9.7 1.1× (100) | 95.9 ±3.3 1.0× (100) | 97.4 ±1.3 1.2× (100) |
|  | total | small | 100.0 ±181 3.0× (100) | 98.6 ±18 1.2× (100) | 97.8 ±5.9 1.2× (100) | 99.2 ±2.5 1.3× (100) |
| COUNT(DISTINCT) of a column with few values | even values | large | 100.0 ±42 1.0× (100) | 100.0 ±2.6 >99× (100) | 100.0 ±0.0000 1.0× (100) | 100.0 ±0.0000 (100) |
|  | even values | small | 100.0 ±66 1.0× (100) | 100.0 ±17 >99× (100) | 100.0 ±2.0 16.0× (100) | 100.0 ±0.0000 1.0× (100) |
| COUNT(DISTINCT) of two columns, beside a median | Zipf values | large | 100.0 ±711 2.1× (100) | 100.0 ±127 1.5× (100) | 100.0 ±48 1.2× (100) | 99.6 ±5.9 1.1× (100) |
|  | Zipf values | small | 100.0 ±812 1.9× (100) | 100.0 ±134 1.4× (100) | 100.0 ±51 1.2× (100) | 98.5 ±6.5 1.1× (100) |
|  | shard keys | large | 96.1 ±24 1.0× (100) | 95.7 ±5.6 1.0× (100) | 96.2 ±2.7 1.1× (100) | 95.8 ±0.81 1.0× (100) |
|  | shard keys | small | 96.7 ±43 1.1× (100) | 94.7 ±9.4 1.0× (100) | 96.2 ±4.5 1.1× (100) | 96.7 ±1.4 1.1× (100) |
|  | median | large | 98.3 ±40 1.3× (100) | 97.0 ±8.2 1.2× (100) | 97.8 ±3.8 1.2× (100) | 99.0 ±1.2 1.3× (100) |
|  | median | small | 99.4 ±92 1.5× (100) | 97.7 ±15 1.2× (100) | 98.0 ±6.6 1.2× (100) | 98.4 ±2.1 1.3× (100) |
| ROLLUP of what takes no two steps | deviation | large | 100.0 ±7.6 2.8× (5) | 100.0 ±7.8 2.3× (42) | 99.8 ±3.9 2.1× (100) | 99.9 ±2.1 3.0× (100) |
|  | deviation | small | none | none | 100.0 ±25 8.8× (78) | 100.0 ±6.7 7.4× (100) |
|  | median | large | 98.2 ±36 1.3× (100) | 98.3 ±7.8 1.3× (100) | 98.1 ±2.8 1.2× (100) | 98.6 ±1.2 1.4× (100) |
|  | median | small | 99.6 ±127 1.9× (100) | 98.5 ±15 1.3× (100) | 97.8 ±5.3 1.2× (100) | 98.7 ±2.1 1.2× (100) |
| An aggregate for each key, and then over the keys | mean total | large | 100.0 ±28030 5.1× (100) | 99.9 ±16 1.9× (100) | 99.6 ±4.5 1.5× (100) | 99.9 ±2.2 1.8× (100) |
|  | mean total | small | 100.0 ±78108 >99× (100) | 100.0 ±39 3.1× (100) | 100.0 ±10 2.3× (100) | 100.0 ±5.7 3.2× (100) |
|  | mean of means | large | 100.0 ±91355 20.3× (100) | 100.0 ±47 5.4× (100) | 100.0 ±12 3.9× (100) | 100.0 ±6.8 5.6× (100) |
|  | mean of means | small | 100.0 ±259860 >99× (100) | 100.0 ±129 12.0× (100) | 100.0 ±33 7.9× (100) | 100.0 ±19 11.9× (100) |
|  | large | large | 100.0 ±885 1.7× (100) | 100.0 ±96 2.4× (100) | 99.9 ±28 2.0× (100) | 100.0 ±13 2.3× (100) |
|  | large | small | 100.0 ±39936 1.4× (100) | 100.0 ±190 2.4× (100) | 100.0 ±59 2.6× (100) | 100.0 ±26 1.7× (100) |
|  | mean rows | large | 100.0 ±15513 4.6× (100) | 99.9 ±8.8 1.7× (100) | 99.5 ±2.5 1.4× (100) | 99.7 ±1.2 1.8× (100) |
|  | mean rows | small | 100.0 ±40926 >99× (100) | 100.0 ±22 2.8× (100) | 100.0 ±5.9 2.1× (100) | 100.0 ±3.1 2.9× (100) |
| Keys that pass a HAVING, by their number of rows | keys | large | 97.8 ±52 1.2× (100) | 98.0 ±11 1.1× (100) | 96.9 ±2.4 1.2× (100) | 98.4 ±0.92 1.3× (100) |
|  | total | large | 99.9 ±99 2.2× (100) | 98.8 ±12 1.4× (100) | 98.1 ±3.2 1.3× (100) | 99.0 ±1.7 1.4× (100) |
| Percentiles of the keys' totals | median | large | 100.0 ±4667 2.6× (28) | 99.3 ±16 1.5× (100) | 98.9 ±3.3 1.4× (100) | 99.7 ±2.5 1.5× (100) |
|  | median | small | none | 100.0 ±36 2.3× (100) | 100.0 ±6.6 1.7× (100) | 100.0 ±5.1 1.9× (100) |
|  | 90th | large | none | 99.9 ±65 2.1× (74) | 99.9 ±5.9 1.9× (100) | 99.9 ±4.6 2.3× (100) |
|  | 90th | small | none | none | 100.0 ±14 3.0× (100) | 100.0 ±12 3.4× (100) |
| Rows joined to their keys' totals, of which some are hot | mean total | large | 100.0 ±51423 6.9× (100) | 100.0 ±28 2.3× (100) | 100.0 ±10 1.9× (100) | 100.0 ±4.1 2.4× (100) |
|  | mean total | small | 100.0 ±142960 >99× (100) | 100.0 ±70 4.2× (100) | 100.0 ±23 2.9× (100) | 100.0 ±9.5 4.4× (100) |
|  | margin | large | 100.0 ±593 5.6× (100) | 99.9 ±41 2.1× (100) | 99.7 ±15 1.7× (100) | 100.0 ±5.8 2.0× (100) |
|  | margin | small | 100.0 ±1714 12.6× (100) | 100.0 ±96 3.5× (100) | 100.0 ±33 2.5× (100) | 100.0 ±13 3.7× (100) |
|  | mean of means | large | 100.0 ±139343 23.3× (100) | 100.0 ±75 6.4× (100) | 100.0 ±25 4.3× (100) | 100.0 ±11 6.3× (100) |
|  | mean of means | small | 100.0 ±417430 >99× (100) | 100.0 ±210 13.2× (100) | 100.0 ±71 9.3× (100) | 100.0 ±31 13.6× (100) |
|  | count | large | 100.0 ±127 2.4× (100) | 98.7 ±14 1.3× (100) | 97.4 ±6.3 1.1× (100) | 98.8 ±2.0 1.3× (100) |
|  | count | small | 100.0 ±272 2.4× (100) | 99.9 ±30 1.6× (100) | 99.6 ±12 1.4× (100) | 99.8 ±4.2 1.6× (100) |
|  | weighted | large | 100.0 ±2113 18.6× (100) | 100.0 ±135 5.9× (100) | 100.0 ±46 4.0× (100) | 100.0 ±19 6.0× (100) |
|  | weighted | small | 100.0 ±6237 45.4× (100) | 100.0 ±338 12.0× (100) | 100.0 ±108 8.2× (100) | 100.0 ±45 12.5× (100) |
| Rows above their own key's mean | count | large | 99.9 ±91 1.8× (100) | 97.7 ±12 1.2× (100) | 96.4 ±3.4 1.1× (100) | 97.9 ±1.7 1.2× (100) |
|  | count | small | 100.0 ±171 2.5× (100) | 98.7 ±23 1.3× (100) | 97.8 ±6.0 1.1× (100) | 98.7 ±3.2 1.3× (100) |
|  | total | large | 100.0 ±232 3.0× (100) | 99.8 ±26 1.9× (100) | 99.7 ±5.9 1.5× (100) | 99.9 ±3.7 2.0× (100) |
|  | total | small | 100.0 ±570 2.2× (100) | 100.0 ±64 3.3× (100) | 100.0 ±14 2.2× (100) | 100.0 ±9.3 3.4× (100) |
| A left join to groups that may pass a HAVING | total | large | 100.0 ±186 2.1× (100) | 98.8 ±27 1.3× (100) | 98.0 ±3.1 1.3× (100) | 98.0 ±3.1 1.3× (100) |
|  | total | small | 100.0 ±187 2.1× (100) | 98.3 ±25 1.3× (100) | 97.8 ±2.9 1.2× (100) | 97.8 ±2.9 1.2× (100) |
|  | difference | large | none | none | none | none |
|  | difference | small | none | none | none | none |
| Rows above the mean | count | large | 97.0 ±61 1.1× (100) | 95.7 ±13 1.0× (100) | 96.3 ±3.9 1.1× (100) | 95.9 ±1.8 1.0× (100) |
|  | count | small | 98.6 ±108 1.3× (100) | 95.8 ±22 1.0× (100) | 96.0 ±6.5 1.1× (100) | 96.3 ±3.1 1.1× (100) |
|  | total | large | 100.0 ±170 2.0× (100) | 98.3 ±24 1.3× (100) | 98.5 ±5.6 1.2× (100) | 99.3 ±3.1 1.4× (100) |
|  | total | small | 100.0 ±470 1.7× (100) | 100.0 ±53 1.8× (100) | 99.8 ±12 1.6× (100) | 99.9 ±7.3 2.0× (100) |
| Rows above their own group's mean | count | large | 97.1 ±46 1.1× (100) | 96.0 ±10 1.1× (100) | 96.5 ±3.9 1.1× (100) | 96.6 ±1.5 1.1× (100) |
|  | count | small | 97.7 ±85 1.2× (100) | 95.2 ±17 1.0× (100) | 96.5 ±6.5 1.1× (100) | 96.8 ±2.5 1.1× (100) |
|  | mean | large | 100.0 ±87 2.4× (100) | 98.0 ±9.0 1.2× (100) | 97.2 ±2.9 1.1× (100) | 99.1 ±1.2 1.3× (100) |
|  | mean | small | 100.0 ±175 3.3× (100) | 99.8 ±19 1.7× (100) | 99.7 ±5.6 1.4× (100) | 99.9 ±2.6 1.7× (100) |
| A quotient whose outliers are none of its columns' | mean | large | 99.4 ±5.9 1.6× (100) | 97.0 ±0.86 1.1× (100) | 97.0 ±0.12 1.1× (100) | 96.9 ±0.12 1.1× (100) |
|  | mean | small | 100.0 ±14 2.6× (100) | 98.6 ±1.6 1.3× (100) | 98.3 ±0.23 1.2× (100) | 98.3 ±0.23 1.2× (100) |
|  | spread | large | none | 99.8 ±15 2.4× (20) | 100.0 ±5.1 4.6× (100) | 100.0 ±5.1 4.8× (100) |
|  | spread | small | none | none | 100.0 ±26 5.3× (28) | 100.0 ±26 5.4× (29) |
|  | ratio | large | none | 99.5 ±22 1.6× (88) | 99.7 ±2.2 1.7× (100) | 99.7 ±2.2 1.7× (100) |
|  | ratio | small | none | none | 100.0 ±5.5 2.5× (100) | 100.0 ±5.5 2.5× (100) |
| The mean alone of such a quotient | mean | large | 99.4 ±5.9 1.6× (100) | 96.9 ±0.86 1.1× (100) | 96.8 ±0.55 1.1× (100) | 97.0 ±0.12 1.1× (100) |
|  | mean | small | 100.0 ±14 2.6× (100) | 98.6 ±1.6 1.3× (100) | 97.9 ±0.98 1.2× (100) | 98.2 ±0.23 1.2× (100) |
| Correlations and regressions | correlation | large | 100.0 ±96 42.5× (4) | 100.0 ±9.4 5.7× (100) | 100.0 ±9.3 5.3× (100) | 100.0 ±1.2 5.6× (100) |
|  | correlation | small | none | 100.0 ±79 25.3× (29) | 100.0 ±64 11.9× (42) | 100.0 ±3.3 11.5× (100) |
|  | of none | large | 100.0 ±2244 6.0× (5) | 99.6 ±478 1.5× (100) | 99.3 ±437 1.4× (100) | 99.5 ±196 1.5× (100) |
|  | of none | small | none | 100.0 ±1967 4.1× (31) | 100.0 ±1621 2.6× (44) | 100.0 ±216 2.1× (100) |
|  | Pareto covariance | large | 100.0 ±6461 14.1× (100) | 100.0 ±1152 4.3× (100) | 100.0 ±1036 4.0× (100) | 100.0 ±241 4.6× (100) |
|  | Pareto covariance | small | 100.0 ±17545 33.5× (100) | 100.0 ±2175 9.3× (100) | 100.0 ±2057 8.7× (100) | 100.0 ±479 9.4× (100) |
|  | slope | large | 100.0 ±121 9.3× (10) | 100.0 ±10 3.0× (100) | 100.0 ±10 2.9× (100) | 100.0 ±1.4 2.8× (100) |
|  | slope | small | none | 100.0 ±58 9.2× (100) | 100.0 ±56 6.7× (100) | 100.0 ±3.6 5.6× (100) |
|  | intercept | large | 100.0 ±8310 9.0× (10) | 100.0 ±936 2.8× (100) | 100.0 ±874 2.7× (100) | 100.0 ±314 2.7× (100) |
|  | intercept | small | none | 100.0 ±3705 9.2× (100) | 100.0 ±3415 6.5× (100) | 100.0 ±472 5.1× (100) |
| A projection of sorted rows, with outliers in hot partners | margin | large | 99.3 ±21 1.5× (100) | 96.9 ±3.3 1.1× (100) | 96.2 ±0.95 1.1× (100) | 97.2 ±0.47 1.1× (100) |
|  | margin | small | 99.9 ±64 2.3× (100) | 98.5 ±7.2 1.2× (100) | 97.9 ±2.0 1.1× (100) | 97.6 ±1.0 1.2× (100) |
|  | product | large | 100.0 ±164 2.8× (100) | 99.5 ±18 1.5× (100) | 98.8 ±4.3 1.4× (100) | 99.7 ±2.6 1.5× (100) |
|  | product | small | 100.0 ±398 2.1× (100) | 100.0 ±46 2.4× (100) | 100.0 ±9.8 1.9× (100) | 100.0 ±6.3 2.4× (100) |
|  | count | large | 97.0 ±29 1.1× (100) | 96.1 ±6.6 1.1× (100) | 96.5 ±2.0 1.1× (100) | 95.9 ±0.95 1.0× (100) |
|  | count | small | 96.5 ±58 1.1× (100) | 97.0 ±13 1.1× (100) | 95.9 ±3.9 1.0× (100) | 96.8 ±1.9 1.1× (100) |
| A projection's rows that have no partner | uncovered | large | 97.0 ±36 1.1× (100) | 93.0 ±7.7 1.0× (100) | 97.0 ±2.9 1.0× (100) | 96.0 ±1.1 1.1× (100) |
|  | mean | large | 99.0 ±0.35 1.3× (100) | 97.0 ±0.070 1.1× (100) | 96.0 ±0.026 1.0× (100) | 99.0 ±0.0099 1.2× (100) |
| A projection that follows a trickle of unalike loads | total | large | 96.0 ±4.3 1.0× (100) | 98.0 ±0.97 1.1× (100) | 98.0 ±0.96 1.1× (100) | 98.0 ±0.13 1.3× (100) |
|  | mean | large | 100.0 ±0.78 1.5× (100) | 98.0 ±0.14 1.2× (100) | 97.0 ±0.14 1.2× (100) | 98.0 ±0.017 1.2× (100) |
|  | count | large | 100.0 ±1.3 2.5× (100) | 100.0 ±0.19 2.0× (100) | 100.0 ±0.19 2.0× (100) | 100.0 ±0.016 1.4× (100) |
| A dealt table, each of whose groups lies in one partition | total | large | 100.0 ±162 4.2× (100) | 100.0 ±16 2.0× (100) | 99.8 ±3.6 1.6× (100) | 100.0 ±2.2 1.9× (100) |
|  | total | small | 100.0 ±161 2.9× (100) | 99.5 ±19 1.4× (100) | 98.4 ±4.9 1.2× (100) | 99.3 ±2.7 1.5× (100) |
|  | margin | large | 100.0 ±369 5.7× (100) | 100.0 ±28 1.9× (100) | 99.4 ±6.7 1.5× (100) | 99.9 ±4.1 1.8× (100) |
|  | margin | small | 100.0 ±255 3.0× (100) | 99.3 ±21 1.4× (100) | 98.5 ±5.3 1.2× (100) | 99.3 ±3.0 1.4× (100) |
|  | count | large | 96.9 ±14 1.1× (100) | 96.9 ±2.7 1.1× (100) | 96.6 ±0.77 1.1× (100) | 96.1 ±0.37 1.0× (100) |
|  | count | small | 97.9 ±38 1.2× (100) | 96.8 ±7.8 1.1× (100) | 96.4 ±2.3 1.1× (100) | 97.1 ±1.1 1.1× (100) |
| Small loads and corrections that are unlike their table, and alone have some groups | count | large | 96.6 ±23 1.1× (100) | 96.4 ±5.3 1.1× (100) | 96.2 ±2.0 1.1× (100) | 95.7 ±0.76 1.0× (100) |
|  | count | small | 97.1 ±36 1.1× (100) | 96.1 ±7.9 1.1× (100) | 95.7 ±3.0 1.0× (100) | 96.4 ±1.1 1.0× (100) |
|  | total | large | 100.0 ±284 4.0× (100) | 100.0 ±29 2.5× (100) | 99.8 ±7.6 1.9× (100) | 100.0 ±4.2 2.5× (100) |
|  | total | small | 100.0 ±281 3.1× (100) | 100.0 ±26 2.0× (100) | 99.7 ±7.6 1.6× (100) | 100.0 ±3.5 2.0× (100) |
|  | Pareto mean | large | 100.0 ±111 2.6× (100) | 98.7 ±11 1.3× (100) | 97.9 ±3.2 1.2× (100) | 99.4 ±1.5 1.5× (100) |
|  | Pareto mean | small | 100.0 ±200 2.5× (100) | 99.8 ±22 1.8× (100) | 99.5 ±6.3 1.5× (100) | 100.0 ±3.1 1.9× (100) |
|  | corrected mean | large | 98.3 ±0.86 1.2× (100) | 96.4 ±0.16 1.1× (100) | 96.6 ±0.061 1.1× (100) | 96.0 ±0.023 1.1× (100) |
|  | corrected mean | small | 98.6 ±3.3 1.4× (100) | 97.2 ±0.77 1.1× (100) | 96.7 ±0.29 1.1× (100) | 97.6 ±0.11 1.1× (100) |
| A filter that only small loads pass | count | large | 96.0 ±9.6 1.1× (100) | 96.0 ±2.3 1.0× (100) | 95.0 ±0.80 0.9× (100) | 98.0 ±0.31 1.1× (100) |
|  | total | large | 100.0 ±37 2.2× (100) | 98.0 ±4.8 1.1× (100) | 97.0 ±1.6 1.1× (100) | 99.0 ±0.68 1.4× (100) |
|  | mean | large | 94.0 ±1.6 1.0× (100) | 96.0 ±0.36 1.0× (100) | 95.0 ±0.13 0.9× (100) | 97.0 ±0.050 1.1× (100) |
| Rows as squares, in thousands of Zipf groups | count | large | 96.5 ±21 1.1× (100) | 96.3 ±7.0 1.1× (100) | 99.7 ±0.0000 1.2× (100) | 99.7 ±0.0000 1.1× (100) |
|  | count | small | 99.5 ±58 1.6× (100) | 96.9 ±12 1.1× (100) | 97.8 ±12 1.1× (100) | 96.8 ±0.77 1.1× (100) |
|  | mean | large | 99.4 ±5.8 1.4× (100) | 97.0 ±1.5 1.1× (100) | 99.8 ±0.0000 1.1× (100) | 99.7 ±0.0000 1.0× (100) |
|  | mean | small | 100.0 ±13 2.0× (100) | 98.7 ±2.7 1.2× (100) | 99.0 ±2.7 1.2× (100) | 99.1 ±0.18 1.2× (100) |
|  | drifting mean | large | 100.0 ±85 2.9× (100) | 99.6 ±14 1.5× (100) | 99.6 ±0.0000 1.2× (100) | 99.7 ±0.0000 1.2× (100) |
|  | drifting mean | small | 100.0 ±172 3.4× (100) | 100.0 ±34 2.2× (100) | 100.0 ±34 2.2× (100) | 100.0 ±2.2 2.3× (100) |
|  | Pareto total | large | 100.0 ±101 2.3× (100) | 99.0 ±18 1.3× (100) | 99.6 ±0.0000 1.0× (100) | 99.7 ±0.0000 1.1× (100) |
|  | Pareto total | small | 100.0 ±351 2.3× (100) | 100.0 ±39 1.9× (100) | 100.0 ±39 2.0× (100) | 100.0 ±2.4 2.1× (100) |
| Rows as squares, with errors and with values that are huge only for small groups | mean of errors | large | 100.0 ±243969 1.3× (100) | 98.9 ±132 1.4× (100) | 100.0 ±0.0000 (100) | 100.0 ±0.0000 (100) |
|  | mean of errors | small | 100.0 ±914412 1.2× (100) | 100.0 ±253 1.6× (100) | 100.0 ±253 1.6× (100) | 99.8 ±23 2.2× (100) |
|  | mean | large | 99.3 ±452 1.3× (100) | 98.2 ±121 1.3× (100) | 100.0 ±0.0000 (100) | 100.0 ±0.0000 (100) |
|  | mean | small | 100.0 ±6798 1.2× (100) | 100.0 ±267 1.8× (100) | 100.0 ±242 1.8× (100) | 100.0 ±23 2.8× (100) |
| Rows as squares, where one group has most rows | total | large | 100.0 ±367 1.2× (100) | 100.0 ±153 1.8× (100) | 99.7 ±13 2.0× (100) | 99.7 ±13 2.0× (100) |
|  | total | small | 100.0 ±371 1.2× (100) | 100.0 ±154 1.6× (100) | 100.0 ±16 1.8× (100) | 100.0 ±16 1.8× (100) |
|  | ratio | large | 97.0 ±4.6 1.2× (5) | 97.0 ±1.5 1.1× (5) | 99.9 ±82 7.5× (100) | 99.9 ±82 7.5× (100) |
|  | ratio | small | none | none | 100.0 ±131 17.2× (100) | 100.0 ±131 17.2× (100) |
| Rows as squares, in groups that each lie in one band of time | count | large | 100.0 ±143 1.6× (100) | 99.2 ±38 1.5× (100) | 96.7 ±4.1 1.1× (100) | 96.8 ±1.6 1.1× (100) |
|  | count | small | 100.0 ±143 1.5× (100) | 99.6 ±43 1.4× (100) | 97.4 ±4.1 1.1× (100) | 98.1 ±1.6 1.2× (100) |
|  | mean | large | 100.0 ±35804 2.3× (100) | 100.0 ±95 2.8× (100) | 99.8 ±10 1.7× (100) | 100.0 ±6.3 2.8× (100) |
|  | mean | small | 100.0 ±62026 2.3× (100) | 100.0 ±103 3.1× (100) | 100.0 ±10 1.9× (100) | 100.0 ±6.4 3.0× (100) |
| Rows as squares, and LIMIT 10 of 2,000 equal groups | mean | large | 100.0 ±91419 2.9× (100) | 100.0 ±51 4.4× (100) | 100.0 ±5.4 2.3× (100) | 100.0 ±2.8 4.8× (100) |
| Rows as squares, with a partner's columns | margin | large | 99.5 ±25 1.5× (100) | 97.6 ±6.0 1.2× (100) | 99.8 ±0.0000 1.1× (100) | 99.7 ±0.0000 1.1× (100) |
|  | margin | small | 100.0 ±131 2.8× (100) | 98.6 ±18 1.3× (100) | 99.0 ±12 1.4× (100) | 98.7 ±0.78 1.3× (100) |
|  | product | large | 100.0 ±120 2.9× (100) | 99.5 ±21 1.5× (100) | 99.7 ±0.0000 1.3× (100) | 99.8 ±0.0000 1.2× (100) |
|  | product | small | 100.0 ±486 2.4× (100) | 100.0 ±52 2.7× (100) | 100.0 ±52 2.8× (100) | 100.0 ±3.5 2.9× (100) |
| An order by value, under a filter for one corrected value | count | large | 95.5 ±47 1.1× (100) | 96.5 ±15 1.1× (100) | 94.0 ±3.3 1.0× (100) | 94.8 ±0.97 1.0× (100) |
|  | mean | large | 100.0 ±154 2.5× (100) | 99.8 ±33 1.4× (100) | 96.2 ±5.5 1.0× (100) | 99.8 ±2.1 1.4× (100) |
|  | Pareto total | large | 100.0 ±305 2.3× (100) | 100.0 ±61 2.4× (100) | 99.8 ±8.2 1.4× (100) | 100.0 ±3.9 2.5× (100) |
|  | fee | large | 100.0 ±12012 1.1× (100) | 100.0 ±1199 1.6× (100) | 100.0 ±69 1.8× (100) | 100.0 ±37 3.4× (100) |
| An order by value, under a list of busy and rare texts | count | large | 97.7 ±20 1.2× (100) | 97.3 ±13 1.2× (100) | 97.8 ±1.6 1.1× (100) | 96.5 ±0.88 1.1× (100) |
|  | mean | large | 99.8 ±90 1.8× (100) | 98.0 ±42 1.2× (100) | 98.0 ±3.7 1.3× (100) | 98.5 ±2.8 1.3× (100) |
| An order by value, focused by the analyst | count | large | 100.0 ±57 1.9× (100) | 100.0 ±18 1.7× (100) | 98.8 ±4.0 1.3× (100) | 99.0 ±0.70 1.2× (100) |
|  | mean | large | 100.0 ±152 2.2× (100) | 99.5 ±28 1.7× (100) | 99.0 ±4.3 1.6× (100) | 99.5 ±1.8 1.8× (100) |
|  | fee | large | 99.5 ±5892 1.4× (100) | 99.2 ±232 1.2× (100) | 98.8 ±50 1.3× (100) | 99.8 ±21 1.5× (100) |
| An order by value, paced and focused by the engine | mean | large | 97.6 ±1.00 1.1× (100) | 97.6 ±1.00 1.1× (100) | 96.0 ±0.11 1.0× (100) | 96.0 ±0.11 1.0× (100) |
|  | mean | small | 99.0 ±1.8 1.3× (100) | 99.0 ±1.8 1.3× (100) | 98.9 ±1.8 1.3× (100) | 98.9 ±1.8 1.3× (100) |
|  | total | large | 96.1 ±4.7 1.1× (100) | 96.1 ±4.7 1.1× (100) | 95.8 ±0.57 1.0× (100) | 95.8 ±0.57 1.0× (100) |
|  | total | small | 96.6 ±7.9 1.1× (100) | 96.6 ±7.9 1.1× (100) | 96.7 ±7.9 1.1× (100) | 96.7 ±7.9 1.1× (100) |
| Paced, and usable after a small first round | mean | large | 99.0 ±0.33 1.1× (100) | 99.0 ±0.33 1.1× (100) | 99.0 ±0.33 1.1× (100) | 99.0 ±0.33 1.1× (100) |
|  | total | large | 98.0 ±0.34 1.1× (100) | 98.0 ±0.34 1.1× (100) | 98.0 ±0.34 1.1× (100) | 98.0 ±0.34 1.1× (100) |
| Paced, and harder than its plan expects | total | large | 99.0 ±2.3 1.1× (100) | 99.0 ±2.3 1.1× (100) | 95.0 ±0.53 0.9× (100) | 95.0 ±0.53 0.9× (100) |
| Paced, with many groups | mean | large | 97.5 ±1.2 1.2× (100) | 97.5 ±1.2 1.2× (100) | 96.4 ±0.63 1.1× (100) | 96.4 ±0.63 1.1× (100) |
|  | mean | small | 99.7 ±2.5 1.5× (100) | 99.7 ±2.5 1.5× (100) | 99.6 ±2.5 1.5× (100) | 99.6 ±2.5 1.5× (100) |
| Paced, with thousands of groups | mean | large | 99.5 ±4.5 1.5× (100) | 99.5 ±4.5 1.5× (100) | 99.5 ±4.5 1.5× (100) | 99.5 ±4.5 1.5× (100) |
|  | mean | small | 100.0 ±10 1.9× (100) | 100.0 ±10 1.9× (100) | 100.0 ±10 1.9× (100) | 100.0 ±10 1.9× (100) |
|  | n | large | 95.9 ±7.4 1.0× (100) | 95.9 ±7.4 1.0× (100) | 95.9 ±7.4 1.0× (100) | 95.9 ±7.4 1.0× (100) |
|  | n | small | 97.3 ±12 1.1× (100) | 97.3 ±12 1.1× (100) | 97.3 ±12 1.1× (100) | 97.3 ±12 1.1× (100) |
| Paced, with large keys | mean | large | 97.1 ±0.95 1.1× (100) | 97.1 ±0.95 1.1× (100) | 95.2 ±0.25 1.0× (100) | 95.2 ±0.25 1.0× (100) |
|  | total | large | 96.1 ±1.9 1.0× (100) | 96.1 ±1.9 1.0× (100) | 96.1 ±0.55 1.1× (100) | 96.1 ±0.55 1.1× (100) |
