# The coverage table at `437cddb`

[The manual](../../docs/coverage.md) says how to read it.

Each case ran 100 times, at `437cddb`, in 25 minutes on 6 cores. Of the 2030 entries with intervals, 0 fall short.

| Case | Column | Groups | Early | First | Stopping | Last |
|---|---|---|---|---|---|---|
| Ample evidence | mean | large | 94.0 ±0.88 0.7× (100) | 96.0 ±0.20 1.1× (100) | 96.0 ±0.13 1.0× (100) | 95.0 ±0.028 1.0× (100) |
|  | total | large | 93.0 ±4.6 0.9× (100) | 96.0 ±1.1 1.0× (100) | 99.0 ±0.69 1.2× (100) | 98.0 ±0.15 1.2× (100) |
|  | ratio | large | 96.0 ±5.9 1.0× (100) | 94.0 ±1.3 0.9× (100) | 94.0 ±0.81 0.9× (100) | 97.0 ±0.17 1.1× (100) |
| Lognormal values | mean, σ 1 | large | 100.0 ±83 2.1× (100) | 97.8 ±9.3 1.2× (100) | 97.7 ±2.5 1.2× (100) | 98.4 ±1.3 1.2× (100) |
|  | mean, σ 1 | small | 100.0 ±160 2.9× (100) | 99.6 ±18 1.5× (100) | 98.9 ±4.6 1.3× (100) | 99.9 ±2.6 1.5× (100) |
|  | mean, σ 2 | large | 100.0 ±258 2.0× (100) | 99.6 ±35 1.5× (100) | 99.0 ±7.7 1.4× (100) | 99.6 ±4.6 1.6× (100) |
|  | mean, σ 2 | small | 100.0 ±827 1.6× (100) | 100.0 ±80 2.2× (100) | 100.0 ±18 1.9× (100) | 100.0 ±11 2.6× (100) |
| Pareto values | mean, α 1.1 | large | 100.0 ±207 1.9× (100) | 99.7 ±27 1.5× (100) | 99.1 ±7.1 1.4× (100) | 99.5 ±3.6 1.7× (100) |
|  | mean, α 1.1 | small | 100.0 ±695 1.5× (100) | 100.0 ±64 2.3× (100) | 100.0 ±17 1.9× (100) | 100.0 ±9.3 2.6× (100) |
|  | total, α 1.5 | large | 100.0 ±137 2.4× (100) | 98.8 ±15 1.3× (100) | 98.4 ±4.4 1.2× (100) | 98.9 ±2.0 1.4× (100) |
|  | total, α 1.5 | small | 100.0 ±328 2.0× (100) | 99.9 ±39 1.9× (100) | 99.9 ±10 1.6× (100) | 99.9 ±5.3 2.1× (100) |
|  | mean, α 2.5 | large | 100.0 ±47 2.5× (100) | 99.1 ±5.4 1.3× (100) | 98.1 ±1.6 1.2× (100) | 99.4 ±0.71 1.4× (100) |
|  | mean, α 2.5 | small | 100.0 ±93 2.5× (100) | 100.0 ±11 1.7× (100) | 99.3 ±3.3 1.4× (100) | 99.8 ±1.6 1.8× (100) |
| Pareto values, one group | mean, α 1.1 | large | 98.0 ±17 1.2× (100) | 97.0 ±2.7 1.1× (100) | 96.0 ±0.79 1.0× (100) | 97.0 ±0.30 1.1× (100) |
|  | total, α 1.5 | large | 98.0 ±10 1.2× (100) | 96.0 ±1.9 1.0× (100) | 96.0 ±0.62 1.0× (100) | 98.0 ±0.24 1.0× (100) |
|  | mean, α 2.5 | large | 100.0 ±3.1 1.3× (100) | 98.0 ±0.69 1.1× (100) | 95.0 ±0.24 1.0× (100) | 94.0 ±0.089 1.0× (100) |
| Negative values | mean of losses | large | 100.0 ±62 2.1× (100) | 99.7 ±8.1 1.5× (100) | 99.4 ±4.6 1.4× (100) | 99.5 ±1.1 1.6× (100) |
|  | mean of losses | small | 100.0 ±144 1.7× (100) | 100.0 ±18 2.4× (100) | 100.0 ±9.9 2.2× (100) | 100.0 ±2.6 2.7× (100) |
|  | total of both signs | large | 100.0 ±1357 3.2× (100) | 99.9 ±361 1.6× (100) | 99.5 ±263 1.5× (100) | 99.6 ±83 1.6× (100) |
|  | total of both signs | small | 100.0 ±3296 6.1× (100) | 100.0 ±547 2.3× (100) | 100.0 ±347 2.1× (100) | 100.0 ±153 2.5× (100) |
| A constant with rare huge errors | mean | large | 99.7 ±50 1.7× (100) | 97.2 ±7.0 1.2× (100) | 96.8 ±2.5 1.1× (100) | 97.3 ±1.00 1.1× (100) |
|  | mean | small | 99.8 ±1581 2.1× (100) | 98.8 ±102 1.6× (100) | 98.9 ±25 1.4× (100) | 99.3 ±15 1.5× (100) |
|  | total | large | 100.0 ±23 5.5× (100) | 100.0 ±2.5 9.0× (100) | 100.0 ±0.68 6.4× (100) | 100.0 ±0.35 9.2× (100) |
|  | total | small | 100.0 ±1639 3.5× (100) | 100.0 ±147 10.8× (100) | 100.0 ±51 13.1× (100) | 100.0 ±21 10.7× (100) |
| So many errors that the lists overflow | mean | large | 100.0 ±565387 1.2× (100) | 98.9 ±116 1.4× (100) | 98.0 ±46 1.2× (100) | 99.0 ±20 1.5× (100) |
|  | mean | small | 100.0 ±1696162 1.1× (100) | 100.0 ±252 1.6× (100) | 99.3 ±96 1.5× (100) | 99.8 ±46 2.0× (100) |
|  | total | large | 100.0 ±565440 1.2× (100) | 98.8 ±110 1.4× (100) | 97.9 ±47 1.2× (100) | 99.0 ±16 1.1× (100) |
|  | total | small | 100.0 ±1696220 1.1× (100) | 100.0 ±247 1.4× (100) | 99.3 ±73 1.3× (100) | 99.8 ±29 1.0× (100) |
|  | mean, with noise | large | 100.0 ±2963 1.1× (100) | 99.5 ±116 1.5× (100) | 98.5 ±51 1.4× (100) | 99.7 ±24 1.6× (100) |
|  | mean, with noise | small | 100.0 ±8873 1.1× (100) | 100.0 ±199 1.5× (100) | 99.7 ±85 1.6× (100) | 100.0 ±48 2.2× (100) |
| Errors of all sizes that overflow the lists | mean | large | 100.0 ±232 1.5× (100) | 99.7 ±28 1.7× (100) | 99.6 ±6.6 1.6× (100) | 99.8 ±3.4 1.8× (100) |
|  | mean | small | 100.0 ±68230 1.3× (100) | 99.9 ±93 1.9× (100) | 99.9 ±22 2.2× (100) | 100.0 ±12 2.8× (100) |
|  | total | large | 100.0 ±204 1.2× (100) | 99.7 ±20 1.5× (100) | 99.9 ±4.5 1.5× (100) | 100.0 ±2.3 1.2× (100) |
|  | total | small | 100.0 ±68233 1.1× (100) | 100.0 ±53 1.3× (100) | 100.0 ±12 1.2× (100) | 100.0 ±6.4 1.1× (100) |
| Errors too common to be extreme | mean | large | 100.0 ±36 1.6× (100) | 96.9 ±6.9 1.1× (100) | 96.4 ±2.4 1.1× (100) | 97.4 ±0.97 1.1× (100) |
|  | mean | small | 100.0 ±81 1.4× (100) | 98.6 ±13 1.3× (100) | 97.9 ±4.5 1.2× (100) | 99.0 ±2.0 1.3× (100) |
|  | total | large | 99.8 ±69 1.8× (100) | 96.8 ±9.6 1.1× (100) | 97.1 ±3.4 1.1× (100) | 96.9 ±1.4 1.1× (100) |
|  | total | small | 100.0 ±136 2.6× (100) | 98.4 ±18 1.2× (100) | 97.2 ±6.2 1.1× (100) | 98.2 ±2.6 1.3× (100) |
| Extremes that only an expression makes | mean of a quotient | large | 100.0 ±456 2.6× (100) | 100.0 ±54 2.8× (100) | 100.0 ±14 2.1× (100) | 100.0 ±7.5 2.7× (100) |
|  | mean of a quotient | small | 100.0 ±1351 2.0× (100) | 100.0 ±128 4.1× (100) | 100.0 ±41 3.3× (100) | 100.0 ±23 4.8× (100) |
|  | mean of a square | large | 100.0 ±225 2.4× (100) | 99.2 ±30 1.5× (100) | 98.6 ±9.4 1.3× (100) | 99.2 ±4.4 1.5× (100) |
|  | mean of a square | small | 100.0 ±632 1.8× (100) | 100.0 ±69 2.3× (100) | 99.8 ±20 1.7× (100) | 100.0 ±10 2.2× (100) |
|  | mean of a rare CASE | large | 100.0 ±3039 8.7× (100) | 100.0 ±238 36.7× (100) | 100.0 ±95 59.4× (100) | 100.0 ±54 93.7× (100) |
|  | mean of a rare CASE | small | 100.0 ±9792 5.3× (100) | 100.0 ±658 23.4× (100) | 100.0 ±202 65.4× (100) | 100.0 ±136 >99× (100) |
| Extremes that only an expression makes, one group | mean of a quotient | large | 100.0 ±17 1.8× (100) | 96.0 ±2.2 1.0× (100) | 96.0 ±0.61 1.0× (100) | 97.0 ±0.31 1.2× (100) |
|  | mean of a milder quotient | large | 96.0 ±5.9 1.1× (100) | 95.0 ±1.2 1.0× (100) | 96.0 ±0.35 1.0× (100) | 97.0 ±0.17 1.1× (100) |
|  | total of a product | large | 100.0 ±51 5.1× (100) | 100.0 ±4.0 1.7× (100) | 100.0 ±0.95 1.6× (100) | 100.0 ±0.57 1.7× (100) |
|  | total of a rarer CASE | large | 100.0 ±300 30.6× (100) | 100.0 ±32 35.6× (100) | 100.0 ±6.4 22.0× (100) | 100.0 ±4.6 39.8× (100) |
| Extremes that only an expression makes, with no warning in a range | divisor of both signs | large | none | none | none | none |
|  | computed divisor of both signs | large | none | none | none | none |
|  | divisor with zeros | large | 92.0 ±1.4 0.9× (100) | 94.0 ±0.31 1.0× (100) | 97.0 ±0.044 1.0× (100) | 97.0 ±0.044 1.0× (100) |
|  | divisor that is a difference | large | none | none | none | none |
|  | EXP | large | 97.0 ±4.1 1.1× (100) | 95.0 ±0.92 0.9× (100) | 96.0 ±0.13 1.1× (100) | 96.0 ±0.13 1.1× (100) |
|  | EXP of a normal | large | 100.0 ±102 3.1× (100) | 99.0 ±9.8 1.5× (100) | 100.0 ±1.4 1.3× (100) | 100.0 ±1.4 1.3× (100) |
|  | POWER | large | 96.0 ±4.9 1.0× (100) | 97.0 ±1.1 1.1× (100) | 95.0 ±0.16 1.0× (100) | 95.0 ±0.16 1.0× (100) |
|  | product | large | 100.0 ±1378 1.5× (100) | 98.0 ±60 1.1× (100) | 100.0 ±8.8 1.3× (100) | 100.0 ±8.8 1.3× (100) |
| Values that are ordinary for the table, and huge for small groups | mean | large | 98.9 ±10 1.3× (100) | 96.8 ±1.9 1.1× (100) | 97.4 ±1.2 1.1× (100) | 96.8 ±0.27 1.1× (100) |
|  | mean | small | 100.0 ±12118 1.1× (100) | 100.0 ±233 1.8× (100) | 100.0 ±149 1.8× (100) | 100.0 ±49 2.9× (100) |
|  | total | large | 97.2 ±30 1.2× (100) | 95.9 ±6.5 1.1× (100) | 96.1 ±4.4 1.0× (100) | 95.5 ±0.92 1.0× (100) |
|  | total | small | 100.0 ±12131 1.1× (100) | 100.0 ±229 1.6× (100) | 100.0 ±138 1.6× (100) | 100.0 ±31 1.2× (100) |
|  | mean near 1 | large | 98.4 ±18 1.2× (100) | 96.5 ±3.7 1.1× (100) | 96.1 ±2.4 1.1× (100) | 95.9 ±0.51 1.0× (100) |
|  | mean near 1 | small | 100.0 ±8.7 1.4× (100) | 100.0 ±0.86 2.7× (100) | 100.0 ±0.59 2.3× (100) | 100.0 ±0.17 2.8× (100) |
| Values that are ordinary for the table, and huge under a filter | mean | large | 100.0 ±2992 1.2× (100) | 100.0 ±154 2.2× (100) | 100.0 ±29 2.9× (100) | 100.0 ±29 2.9× (100) |
|  | total | large | 100.0 ±3006 1.2× (100) | 100.0 ±155 2.1× (100) | 100.0 ±21 1.9× (100) | 100.0 ±21 1.9× (100) |
|  | deviation | large | none | none | none | none |
| Differences that are extreme where neither column is | margin | large | 100.0 ±40 4.6× (100) | 100.0 ±3.3 1.9× (100) | 99.0 ±0.81 1.3× (100) | 100.0 ±0.46 1.7× (100) |
|  | days | large | 100.0 ±95 6.4× (100) | 100.0 ±7.1 1.6× (100) | 99.0 ±1.8 1.4× (100) | 100.0 ±1.0 1.7× (100) |
|  | seconds | large | 100.0 ±93 6.4× (100) | 100.0 ±7.0 1.6× (100) | 99.0 ±1.7 1.4× (100) | 100.0 ±1.0 1.7× (100) |
| Differences that are extreme, by group | margin | large | 100.0 ±1663 56.8× (100) | 100.0 ±108 6.5× (100) | 100.0 ±26 4.1× (100) | 100.0 ±15 6.4× (100) |
|  | margin | small | 100.0 ±4597 >99× (100) | 100.0 ±293 11.3× (100) | 100.0 ±71 8.4× (100) | 100.0 ±41 11.3× (100) |
|  | margin far from zero | large | 100.0 ±11 56.8× (100) | 100.0 ±0.69 6.5× (100) | 100.0 ±0.17 4.1× (100) | 100.0 ±0.099 6.4× (100) |
|  | margin far from zero | small | 100.0 ±30 >99× (100) | 100.0 ±1.9 11.3× (100) | 100.0 ±0.47 8.4× (100) | 100.0 ±0.27 11.3× (100) |
| Rare values beyond the 99th percentile, in groups far narrower than their table | mean | large | 100.0 ±28 4.8× (100) | 100.0 ±2.0 1.8× (100) | 99.2 ±0.51 1.4× (100) | 99.7 ±0.29 1.9× (100) |
|  | mean | small | 100.0 ±24 4.9× (100) | 100.0 ±1.8 1.8× (100) | 99.2 ±0.43 1.5× (100) | 99.7 ±0.25 1.9× (100) |
| Extremes that a function makes | TAN | large | none | none | none | none |
|  | parsed from text | large | none | none | none | none |
|  | length | large | 100.0 ±294 2.2× (100) | 100.0 ±34 1.4× (100) | 99.0 ±4.8 1.5× (100) | 99.0 ±4.8 1.5× (100) |
|  | TAN in one branch | large | none | none | none | none |
| A divisor that all but cancels in a few rows | floats | large | none | none | none | none |
|  | integers | large | none | none | none | none |
| Extremes that an expression makes in only one of 100 groups | rare CASE | large | 100.0 ±10358 1.1× (100) | 100.0 ±275 1.6× (100) | 100.0 ±94 2.8× (100) | 100.0 ±77 2.9× (100) |
|  | quotient | large | 96.0 ±41 1.1× (100) | 96.0 ±8.7 1.2× (100) | 97.0 ±1.9 1.1× (100) | 99.0 ±1.2 1.1× (100) |
| A difference that is extreme in only one of 100 groups | margin | large | 100.0 ±415 49.1× (100) | 100.0 ±28 3.9× (100) | 100.0 ±7.5 2.3× (100) | 100.0 ±4.1 3.2× (100) |
|  | beyond the 99th percentile | large | 100.0 ±2307 11.9× (100) | 100.0 ±115 4.5× (100) | 100.0 ±30 2.8× (100) | 100.0 ±16 4.2× (100) |
| A difference of two tables that is extreme in only one of 100 groups | margin | large | 100.0 ±415 49.1× (100) | 100.0 ±28 3.9× (100) | 100.0 ±6.2 2.4× (100) | 100.0 ±4.1 3.2× (100) |
| Skewed values under a FILTER that keeps 1 in 100 | mean | large | 100.0 ±674 1.7× (100) | 100.0 ±65 2.0× (100) | 99.0 ±18 1.6× (100) | 100.0 ±9.1 1.5× (100) |
|  | total | large | 100.0 ±290 2.3× (100) | 100.0 ±33 2.0× (100) | 99.0 ±9.1 1.5× (100) | 100.0 ±4.5 2.1× (100) |
| Partners just short of hot | count | large | 97.3 ±29 1.2× (100) | 95.7 ±5.7 1.0× (100) | 96.1 ±2.2 1.0× (100) | 96.3 ±0.83 1.1× (100) |
|  | count | small | 98.6 ±57 1.4× (100) | 95.6 ±9.4 1.0× (100) | 96.6 ±3.5 1.1× (100) | 96.7 ±1.3 1.1× (100) |
|  | mean | large | 98.3 ±20 1.3× (100) | 96.3 ±3.0 1.1× (100) | 96.4 ±1.1 1.1× (100) | 97.3 ±0.43 1.1× (100) |
|  | mean | small | 99.9 ±42 1.8× (100) | 96.9 ±5.1 1.1× (100) | 96.9 ±1.8 1.1× (100) | 97.7 ±0.72 1.1× (100) |
| Keys just short of hot, and unlike the rest | count | large | 97.5 ±29 1.1× (100) | 95.7 ±5.7 1.0× (100) | 96.5 ±1.7 1.1× (100) | 96.3 ±0.83 1.1× (100) |
|  | count | small | 99.1 ±57 1.3× (100) | 95.6 ±9.4 1.0× (100) | 95.9 ±2.8 1.0× (100) | 96.7 ±1.3 1.1× (100) |
|  | share | large | 97.1 ±31 1.1× (100) | 96.0 ±6.1 1.0× (100) | 96.4 ±1.8 1.1× (100) | 95.4 ±0.89 1.0× (100) |
|  | share | small | 99.1 ±63 1.4× (100) | 96.6 ±9.7 1.1× (100) | 96.4 ±2.8 1.1× (100) | 96.4 ±1.3 1.1× (100) |
|  | mean | large | 98.5 ±20 1.3× (100) | 96.3 ±3.0 1.1× (100) | 96.5 ±0.88 1.1× (100) | 97.3 ±0.43 1.1× (100) |
|  | mean | small | 99.9 ±42 1.8× (100) | 96.9 ±5.1 1.1× (100) | 97.1 ±1.4 1.1× (100) | 97.7 ±0.72 1.1× (100) |
| A key just short of hot in each of a few groups | count | large | 100.0 ±139 2.3× (100) | 99.4 ±26 1.5× (100) | 98.0 ±6.0 1.2× (100) | 97.7 ±2.7 1.1× (100) |
|  | count | small | 100.0 ±139 2.0× (100) | 99.6 ±26 1.7× (100) | 97.4 ±5.7 1.2× (100) | 97.1 ±2.5 1.1× (100) |
|  | mean | large | 100.0 ±98 3.3× (100) | 99.9 ±25 2.3× (100) | 98.4 ±3.4 1.3× (100) | 98.1 ±1.5 1.2× (100) |
|  | mean | small | 100.0 ±98 3.2× (100) | 99.8 ±25 2.2× (100) | 98.1 ±3.6 1.2× (100) | 98.0 ±1.6 1.2× (100) |
| A key just short of hot in each of a few groups, in a table with too many such keys to set aside | count | large | 100.0 ±122 2.0× (100) | 99.6 ±25 1.5× (100) | 97.6 ±5.6 1.2× (100) | 97.2 ±2.5 1.1× (100) |
|  | count | small | 100.0 ±126 2.0× (100) | 99.8 ±25 1.5× (100) | 97.7 ±5.6 1.2× (100) | 97.1 ±2.5 1.1× (100) |
|  | mean | large | 100.0 ±98 3.3× (100) | 99.7 ±16 1.6× (100) | 98.7 ±3.2 1.3× (100) | 97.3 ±1.5 1.1× (100) |
|  | mean | small | 100.0 ±99 3.1× (100) | 99.9 ±16 1.7× (100) | 98.6 ±3.2 1.2× (100) | 98.2 ±1.5 1.2× (100) |
| Keys just short of hot and beyond the 99th percentile, too many to set aside | count | large | 99.9 ±37 1.6× (100) | 99.8 ±7.8 1.5× (100) | 97.9 ±2.3 1.2× (100) | 97.3 ±0.79 1.1× (100) |
|  | count | small | 99.8 ±37 1.7× (100) | 99.6 ±7.8 1.5× (100) | 97.7 ±2.3 1.2× (100) | 96.2 ±0.79 1.1× (100) |
|  | mean | large | 100.0 ±35 4.2× (100) | 99.9 ±3.1 1.7× (100) | 98.7 ±0.84 1.2× (100) | 97.9 ±0.30 1.2× (100) |
|  | mean | small | 100.0 ±35 4.2× (100) | 100.0 ±3.1 1.7× (100) | 98.3 ±0.85 1.2× (100) | 98.0 ±0.31 1.2× (100) |
| Keys of three times the usual size, at the very end of a range | mean | large | 100.0 ±20989 1.3× (100) | 99.1 ±112 1.3× (100) | 98.3 ±36 1.2× (100) | 99.2 ±16 1.4× (100) |
|  | mean | small | 100.0 ±20901 1.2× (100) | 99.3 ±112 1.3× (100) | 98.5 ±36 1.3× (100) | 99.0 ±16 1.4× (100) |
|  | margin | large | 100.0 ±58929 6.9× (100) | 100.0 ±153 1.7× (100) | 99.5 ±41 1.4× (100) | 99.9 ±20 1.7× (100) |
|  | margin | small | 100.0 ±59928 6.9× (100) | 100.0 ±153 1.7× (100) | 99.3 ±41 1.4× (100) | 99.8 ±20 1.7× (100) |
| Keys of their table's usual size, at the very end of a range, in groups of far smaller keys | mean | large | 99.9 ±244 1.5× (100) | 97.6 ±47 1.2× (100) | 96.7 ±13 1.1× (100) | 98.2 ±6.6 1.2× (100) |
|  | mean | small | 100.0 ±244 1.6× (100) | 97.0 ±48 1.1× (100) | 97.5 ±13 1.1× (100) | 97.9 ±6.6 1.2× (100) |
| Keys of over twice their table's usual size, at the very end of a range, in groups of far smaller keys | mean | large | 99.8 ±153 1.6× (100) | 97.4 ±23 1.1× (100) | 96.0 ±6.5 1.0× (100) | 97.2 ±3.3 1.1× (100) |
|  | mean | small | 100.0 ±153 1.6× (100) | 97.3 ±23 1.1× (100) | 96.7 ±6.5 1.1× (100) | 97.5 ±3.2 1.1× (100) |
| Keys at the very end of a range that lie whole in one group, where the rest are spread over all | mean | large | 100.0 ±244 1.7× (100) | 98.9 ±25 1.4× (100) | 98.2 ±8.1 1.2× (100) | 99.6 ±3.6 1.5× (100) |
|  | mean | small | 100.0 ±244 1.7× (100) | 98.3 ±26 1.3× (100) | 98.0 ±8.4 1.2× (100) | 99.7 ±3.7 1.4× (100) |
| Keys whose rows lie further out than any other key's in each of 6 loads, though single rows lie further still | mean | large | 100.0 ±0.19 7.9× (100) | 100.0 ±0.013 2.4× (100) | 99.7 ±0.0030 1.5× (100) | 99.8 ±0.0012 1.5× (100) |
|  | mean | small | 100.0 ±0.19 8.6× (100) | 100.0 ±0.013 2.5× (100) | 99.7 ±0.0030 1.4× (100) | 99.8 ±0.0012 1.6× (100) |
|  | scaled | large | 100.0 ±4.4 17.6× (100) | 100.0 ±0.25 4.7× (100) | 100.0 ±0.048 2.4× (100) | 100.0 ±0.021 2.8× (100) |
|  | scaled | small | 100.0 ±4.4 19.0× (100) | 100.0 ±0.25 4.8× (100) | 100.0 ±0.048 2.3× (100) | 100.0 ±0.021 2.8× (100) |
|  | stepped | large | 100.0 ±3.4 2.9× (100) | 99.8 ±0.45 1.6× (100) | 98.7 ±0.13 1.3× (100) | 97.8 ±0.045 1.2× (100) |
|  | stepped | small | 100.0 ±3.4 3.0× (100) | 99.8 ±0.45 1.7× (100) | 98.3 ±0.13 1.2× (100) | 98.1 ±0.045 1.2× (100) |
|  | EXP | large | 100.0 ±209 11.7× (100) | 100.0 ±18 11.5× (100) | 100.0 ±3.3 5.5× (100) | 100.0 ±1.5 6.7× (100) |
|  | EXP | small | 100.0 ±209 12.7× (100) | 100.0 ±18 11.6× (100) | 100.0 ±3.3 5.3× (100) | 100.0 ±1.5 6.7× (100) |
| The same, times a partner's column | mean | large | 100.0 ±1774 8.3× (100) | 100.0 ±84 2.5× (100) | 99.6 ±14 1.5× (100) | 99.9 ±7.5 1.7× (100) |
|  | mean | small | 100.0 ±1753 8.0× (100) | 100.0 ±84 2.5× (100) | 99.7 ±14 1.5× (100) | 99.9 ±7.5 1.6× (100) |
| Keys with no values, among keys that have all | GREATEST | large | 100.0 ±9.5 2.3× (100) | 97.8 ±0.96 1.2× (100) | 97.1 ±0.59 1.1× (100) | 98.9 ±0.14 1.3× (100) |
|  | GREATEST | small | 100.0 ±9.6 2.3× (100) | 98.3 ±0.95 1.2× (100) | 98.2 ±0.58 1.2× (100) | 98.5 ±0.14 1.2× (100) |
|  | total per row | large | 100.0 ±44 10.3× (28) | 97.8 ±0.96 1.2× (100) | 97.1 ±0.59 1.1× (100) | 98.9 ±0.14 1.3× (100) |
|  | total per row | small | 100.0 ±45 11.0× (27) | 98.3 ±0.95 1.2× (100) | 98.2 ±0.58 1.2× (100) | 98.5 ±0.14 1.2× (100) |
|  | ratio | large | 100.0 ±44 10.3× (28) | 97.8 ±0.96 1.2× (100) | 97.1 ±0.58 1.1× (100) | 98.9 ±0.14 1.3× (100) |
|  | ratio | small | 100.0 ±45 11.0× (27) | 98.3 ±0.95 1.2× (100) | 98.2 ±0.58 1.2× (100) | 98.5 ±0.14 1.2× (100) |
| Keys with all their values, among keys that have one | total | large | 100.0 ±135 2.0× (100) | 97.1 ±20 1.1× (100) | 97.0 ±7.2 1.1× (100) | 97.0 ±2.8 1.1× (100) |
|  | total | small | 100.0 ±135 2.0× (100) | 97.2 ±20 1.1× (100) | 96.2 ±7.1 1.1× (100) | 97.7 ±2.8 1.2× (100) |
|  | FILTER | large | 100.0 ±135 2.0× (100) | 97.1 ±20 1.1× (100) | 97.0 ±7.2 1.1× (100) | 97.0 ±2.8 1.1× (100) |
|  | FILTER | small | 100.0 ±135 2.0× (100) | 97.2 ±20 1.1× (100) | 96.2 ±7.1 1.1× (100) | 97.7 ±2.8 1.2× (100) |
| Keys that are rounded the other way | FLOOR | large | 100.0 ±9.3 2.5× (100) | 98.3 ±0.89 1.2× (100) | 98.3 ±0.89 1.2× (100) | 99.2 ±0.13 1.3× (100) |
|  | FLOOR | small | 100.0 ±9.4 2.5× (100) | 98.8 ±0.89 1.3× (100) | 98.8 ±0.89 1.3× (100) | 98.8 ±0.13 1.2× (100) |
|  | ROUND | large | 100.0 ±7.1 1.8× (100) | 96.6 ±0.81 1.1× (100) | 96.6 ±0.81 1.1× (100) | 98.4 ±0.12 1.2× (100) |
|  | ROUND | small | 100.0 ±7.2 1.8× (100) | 97.7 ±0.81 1.2× (100) | 97.7 ±0.81 1.2× (100) | 97.4 ±0.11 1.1× (100) |
|  | cast | large | 100.0 ±7.1 1.8× (100) | 96.6 ±0.81 1.1× (100) | 96.6 ±0.81 1.1× (100) | 98.4 ±0.12 1.2× (100) |
|  | cast | small | 100.0 ±7.2 1.8× (100) | 97.7 ±0.81 1.2× (100) | 97.7 ±0.81 1.2× (100) | 97.4 ±0.11 1.1× (100) |
| Keys that are high in one sum and low in another | ratio | large | none | 99.6 ±0.12 1.4× (100) | 98.6 ±0.037 1.3× (100) | 99.5 ±0.016 1.5× (100) |
|  | ratio | small | none | 99.7 ±0.12 1.5× (100) | 98.1 ±0.037 1.2× (100) | 99.3 ±0.016 1.4× (100) |
|  | difference | large | 100.0 ±30655 4.0× (100) | 99.6 ±93 1.4× (100) | 98.6 ±28 1.3× (100) | 99.5 ±13 1.5× (100) |
|  | difference | small | 100.0 ±32489 4.1× (100) | 99.7 ±92 1.5× (100) | 98.1 ±29 1.2× (100) | 99.3 ±13 1.4× (100) |
| Keys at the other end of a range from their group | variance | large | none | 97.4 ±21 1.1× (94) | 97.8 ±7.1 1.2× (100) | 98.8 ±4.9 1.3× (100) |
|  | variance | small | none | 96.0 ±21 1.2× (94) | 97.8 ±7.1 1.2× (100) | 98.3 ±5.0 1.2× (100) |
| A range that leaves out its column's centre, after a small load | mean | large | 100.0 ±14869 1.2× (100) | 100.0 ±153 1.7× (100) | 98.8 ±52 1.5× (100) | 99.7 ±29 2.0× (100) |
|  | mean | small | 100.0 ±16211 1.2× (100) | 100.0 ±153 1.7× (100) | 99.1 ±52 1.5× (100) | 99.8 ±29 2.0× (100) |
| Keys at the very end of a range that are large on both sides of a join | mean | large | 100.0 ±49643 1.2× (100) | 100.0 ±239 1.4× (100) | 100.0 ±51 1.5× (100) | 100.0 ±33 3.1× (100) |
| Groups that are mostly one hot key | count | large | 97.3 ±17 1.1× (100) | 96.0 ±3.1 1.1× (100) | 96.1 ±0.90 1.1× (100) | 95.7 ±0.44 1.0× (100) |
|  | count | small | 98.3 ±30 1.3× (100) | 96.2 ±5.9 1.1× (100) | 96.3 ±1.7 1.1× (100) | 96.0 ±0.82 1.0× (100) |
|  | mean | large | 99.8 ±33 1.6× (100) | 96.9 ±4.4 1.1× (100) | 97.1 ±1.2 1.1× (100) | 96.6 ±0.63 1.1× (100) |
|  | mean | small | 100.0 ±77 3.0× (100) | 98.7 ±8.0 1.3× (100) | 97.7 ±2.1 1.1× (100) | 98.5 ±1.1 1.2× (100) |
|  | mean, fixed for the key | large | 100.0 ±18 2.2× (100) | 98.5 ±1.7 1.2× (100) | 98.2 ±0.45 1.2× (100) | 98.8 ±0.25 1.2× (100) |
|  | mean, fixed for the key | small | 100.0 ±40 3.6× (100) | 99.3 ±3.4 1.5× (100) | 98.9 ±0.85 1.3× (100) | 99.4 ±0.49 1.5× (100) |
|  | mean, unsteady in the key | large | 99.6 ±12 1.6× (100) | 97.3 ±1.6 1.1× (100) | 96.5 ±0.45 1.1× (100) | 97.2 ±0.23 1.1× (100) |
|  | mean, unsteady in the key | small | 100.0 ±30 2.8× (100) | 98.5 ±3.1 1.2× (100) | 97.6 ±0.81 1.1× (100) | 98.8 ±0.43 1.3× (100) |
| A hot key that is a fifth of its group, and varies far more than the rest | mean | large | 94.5 ±0.52 1.0× (100) | 93.5 ±0.11 1.0× (100) | 93.5 ±0.11 1.0× (100) | 95.5 ±0.015 1.0× (100) |
| A hot key that varies far more than the rest of its group, but less than its table does | mean | large | 100.0 ±1.1 2.8× (100) | 99.0 ±0.12 1.4× (100) | 99.0 ±0.076 1.2× (100) | 99.0 ±0.017 1.3× (100) |
|  | margin | large | 100.0 ±6.5 1.4× (100) | 95.5 ±1.1 1.1× (100) | 95.5 ±0.73 1.0× (100) | 95.0 ±0.15 1.0× (100) |
|  | share | large | 95.0 ±1.0 1.0× (100) | 95.0 ±0.23 1.0× (100) | 98.0 ±0.15 1.1× (100) | 96.5 ±0.032 1.0× (100) |
|  | total per row | large | 97.0 ±1.5 1.2× (100) | 97.0 ±0.25 1.1× (100) | 97.5 ±0.16 1.1× (100) | 97.0 ±0.035 1.1× (100) |
| A steady hot key that is unlike the rest of its group, under a filter | mean | large | 96.0 ±2.0 1.0× (100) | 98.0 ±0.44 1.2× (100) | 98.0 ±0.44 1.2× (100) | 94.0 ±0.061 0.9× (100) |
| Percentiles of groups that are mostly one hot key | median | large | 97.1 ±24 1.2× (100) | 97.3 ±5.3 1.1× (100) | 97.7 ±1.2 1.2× (100) | 98.1 ±0.86 1.3× (100) |
|  | median | small | 99.2 ±51 1.5× (100) | 96.6 ±9.3 1.1× (100) | 98.4 ±2.1 1.2× (100) | 98.2 ±1.3 1.2× (100) |
|  | 90th | large | 97.6 ±27 1.3× (49) | 96.7 ±6.4 1.1× (100) | 98.1 ±1.5 1.2× (100) | 98.5 ±1.1 1.3× (100) |
|  | 90th | small | none | 97.6 ±11 1.1× (100) | 98.1 ±2.4 1.2× (100) | 98.4 ±1.6 1.2× (100) |
|  | 20th, fixed for the key | large | 99.6 ±13 1.0× (99) | 98.6 ±0.89 1.0× (100) | 99.2 ±0.12 1.0× (100) | 99.3 ±0.12 1.0× (100) |
|  | 20th, fixed for the key | small | 99.4 ±29 1.0× (47) | 98.0 ±9.0 1.0× (100) | 99.2 ±2.4 1.0× (100) | 98.7 ±1.5 1.0× (100) |
|  | 80th, unsteady in the key | large | 98.1 ±13 1.2× (98) | 97.6 ±2.8 1.1× (100) | 99.1 ±0.72 1.3× (100) | 99.4 ±0.50 1.4× (100) |
|  | 80th, unsteady in the key | small | 99.4 ±22 1.3× (20) | 96.9 ±4.8 1.1× (100) | 97.8 ±1.1 1.2× (100) | 98.9 ±0.74 1.3× (100) |
| Rare events | count | large | 100.0 ±257 1.4× (100) | 99.0 ±51 1.2× (100) | 96.0 ±17 1.1× (100) | 99.0 ±7.1 1.1× (100) |
|  | rate | large | 100.0 ±149 1.5× (100) | 97.0 ±34 1.0× (100) | 99.0 ±12 1.2× (100) | 99.0 ±4.7 1.1× (100) |
|  | share | large | 100.0 ±176 1.7× (87) | 98.0 ±36 1.1× (100) | 100.0 ±12 1.3× (100) | 99.0 ±5.2 1.2× (100) |
|  | excess | large | 100.0 ±172 2.0× (100) | 99.0 ±28 1.3× (100) | 99.0 ±9.2 1.2× (100) | 97.0 ±3.9 1.2× (100) |
|  | with a penalty | large | 95.0 ±0.85 0.9× (100) | 96.0 ±0.19 1.0× (100) | 97.0 ±0.070 1.0× (100) | 96.0 ±0.028 1.1× (100) |
| Errors that all the rows of a key share | mean | large | 99.4 ±23 1.6× (100) | 97.3 ±4.0 1.1× (100) | 96.6 ±1.2 1.1× (100) | 97.3 ±0.59 1.1× (100) |
|  | mean | small | 100.0 ±46 1.5× (100) | 98.1 ±7.4 1.2× (100) | 97.5 ±2.0 1.2× (100) | 99.1 ±1.1 1.3× (100) |
| Means near zero | mean | large | 99.8 ±555 1.7× (100) | 97.8 ±332 1.2× (100) | 97.3 ±104 1.1× (100) | 97.3 ±104 1.1× (100) |
|  | mean | small | 100.0 ±886 2.9× (100) | 98.5 ±362 1.2× (100) | 98.9 ±190 1.3× (100) | 98.9 ±190 1.3× (100) |
|  | as a divisor | large | none | too few (0.1) | too few (0.1) | too few (0.1) |
|  | as a divisor | small | none | none | none | none |
| Rare groups | count | large | 100.0 ±165 1.6× (100) | 96.9 ±44 1.1× (100) | 96.6 ±12 1.1× (100) | 97.4 ±6.0 1.1× (100) |
|  | count | small | 100.0 ±255 1.6× (100) | 97.9 ±49 1.2× (100) | 97.2 ±14 1.1× (100) | 97.7 ±6.7 1.2× (100) |
|  | mean | large | 100.0 ±1930 1.6× (100) | 100.0 ±155 3.4× (100) | 100.0 ±44 3.3× (100) | 100.0 ±29 4.8× (100) |
|  | mean | small | 100.0 ±2427 1.6× (100) | 100.0 ±175 3.2× (100) | 100.0 ±50 3.3× (100) | 100.0 ±33 4.8× (100) |
| A filter that keeps 1 in 1,000 | count | large | 100.0 ±134 1.7× (100) | 99.0 ±35 1.2× (100) | 100.0 ±12 1.1× (100) | 96.0 ±4.9 1.1× (100) |
|  | total | large | 100.0 ±918 1.3× (100) | 100.0 ±107 2.6× (100) | 100.0 ±33 2.4× (100) | 100.0 ±15 2.2× (100) |
|  | Pareto mean | large | 100.0 ±2788 1.8× (100) | 100.0 ±201 2.8× (100) | 100.0 ±73 5.6× (100) | 100.0 ±52 11.1× (100) |
| A filter that keeps 1 in 30 | count | large | 99.6 ±165 1.5× (100) | 96.7 ±39 1.1× (100) | 96.4 ±15 1.0× (100) | 96.8 ±5.5 1.1× (100) |
|  | count | small | 100.0 ±255 1.3× (100) | 98.0 ±71 1.2× (100) | 97.6 ±25 1.1× (100) | 98.0 ±10.0 1.2× (100) |
|  | mean | large | 100.0 ±1412 1.6× (100) | 100.0 ±132 3.0× (100) | 99.9 ±50 2.4× (100) | 100.0 ±27 3.2× (100) |
|  | mean | small | 100.0 ±3419 1.6× (100) | 100.0 ±299 2.6× (100) | 100.0 ±115 4.7× (100) | 100.0 ±70 7.3× (100) |
| An empty result | count | large | none | none | none | none |
|  | total | large | none | none | none | none |
| A file sorted by time | total | large | 99.4 ±55 1.5× (100) | 96.1 ±8.6 1.1× (100) | 97.0 ±3.2 1.1× (100) | 97.1 ±1.2 1.1× (100) |
|  | total | small | 100.0 ±113 2.2× (100) | 98.3 ±15 1.2× (100) | 97.3 ±5.4 1.1× (100) | 98.0 ±2.2 1.2× (100) |
|  | mean | large | 99.8 ±42 1.8× (100) | 97.6 ±5.1 1.2× (100) | 96.9 ±1.8 1.1× (100) | 97.7 ±0.72 1.2× (100) |
|  | mean | small | 100.0 ±101 3.3× (100) | 99.3 ±9.8 1.3× (100) | 98.1 ±3.2 1.2× (100) | 99.2 ±1.4 1.4× (100) |
| A file sorted by group, with no shard key | total | large | 100.0 ±72 2.3× (100) | 98.0 ±8.4 1.3× (100) | 97.4 ±2.4 1.2× (100) | 98.5 ±1.2 1.3× (100) |
|  | total | small | 100.0 ±82 1.7× (100) | 96.7 ±13 1.1× (100) | 96.6 ±3.6 1.1× (100) | 96.5 ±1.8 1.1× (100) |
|  | mean | large | 100.0 ±63 4.2× (100) | 99.4 ±5.1 1.6× (100) | 99.1 ±1.3 1.3× (100) | 99.7 ±0.72 1.6× (100) |
|  | mean | small | 100.0 ±58 2.6× (100) | 98.5 ±6.3 1.3× (100) | 98.0 ±1.7 1.2× (100) | 98.7 ±0.86 1.2× (100) |
| Sharded by the group | total | large | 100.0 ±350 6.3× (100) | 100.0 ±38 8.1× (100) | 100.0 ±9.5 5.3× (100) | 100.0 ±5.4 7.7× (100) |
|  | total | small | 100.0 ±1106 3.7× (100) | 100.0 ±63 7.5× (100) | 100.0 ±16 4.9× (100) | 100.0 ±8.9 7.2× (100) |
|  | mean | large | 100.0 ±342 6.3× (100) | 100.0 ±37 8.4× (100) | 100.0 ±9.2 5.3× (100) | 100.0 ±5.2 7.8× (100) |
|  | mean | small | 100.0 ±531 4.1× (100) | 100.0 ±60 7.9× (100) | 100.0 ±15 5.3× (100) | 100.0 ±8.6 7.8× (100) |
| Sharded by a Zipf key | total | large | 97.5 ±15 1.1× (100) | 96.8 ±3.0 1.1× (100) | 95.8 ±1.1 1.0× (100) | 95.8 ±0.42 1.0× (100) |
|  | mean | large | 98.0 ±12 1.1× (100) | 96.2 ±2.4 1.1× (100) | 95.2 ±0.88 1.0× (100) | 96.0 ±0.34 1.1× (100) |
| Drift, into ever smaller loads | total | large | 99.8 ±88 1.9× (100) | 99.3 ±7.3 1.3× (100) | 98.4 ±1.6 1.3× (100) | 99.3 ±0.93 1.4× (100) |
|  | total | small | 100.0 ±238 1.7× (100) | 99.9 ±17 2.3× (100) | 100.0 ±3.4 2.5× (100) | 100.0 ±2.1 2.6× (100) |
|  | mean | large | 99.8 ±92 1.6× (100) | 98.1 ±10 1.2× (100) | 97.3 ±2.7 1.1× (100) | 98.1 ±1.4 1.2× (100) |
|  | mean | small | 99.9 ±287 1.7× (100) | 99.5 ±86 1.8× (100) | 99.5 ±17 1.7× (100) | 99.7 ±12 1.8× (100) |
| A key that grows hot over 20 loads | count | large | 97.6 ±44 1.2× (100) | 95.7 ±9.2 1.0× (100) | 96.3 ±2.6 1.1× (100) | 96.2 ±1.3 1.1× (100) |
|  | count | small | 99.0 ±84 1.3× (100) | 96.6 ±16 1.1× (100) | 96.4 ±4.6 1.1× (100) | 96.8 ±2.2 1.1× (100) |
|  | mean | large | 100.0 ±93 4.5× (100) | 99.8 ±6.8 1.8× (100) | 99.4 ±1.5 1.5× (100) | 99.9 ±0.94 1.8× (100) |
|  | mean | small | 100.0 ±181 4.8× (100) | 100.0 ±18 3.0× (100) | 100.0 ±3.8 2.2× (100) | 100.0 ±2.5 3.2× (100) |
| Keys with 3 rows in each of 16 large loads that ran at once | count | large | 99.9 ±74 1.8× (100) | 99.5 ±15 1.6× (100) | 97.6 ±4.3 1.2× (100) | 97.0 ±1.5 1.1× (100) |
|  | count | small | 99.8 ±73 1.8× (100) | 99.5 ±15 1.6× (100) | 98.0 ±4.5 1.3× (100) | 96.9 ±1.5 1.1× (100) |
|  | mean | large | 100.0 ±95 4.2× (100) | 99.9 ±14 2.1× (100) | 98.0 ±2.5 1.2× (100) | 96.5 ±0.86 1.1× (100) |
|  | mean | small | 100.0 ±93 4.3× (100) | 99.8 ±14 2.1× (100) | 98.0 ±2.6 1.2× (100) | 97.0 ±0.89 1.1× (100) |
| Keys with 1 row in each of 30 large loads that ran at once | count | large | 100.0 ±176 2.1× (100) | 98.6 ±30 1.3× (100) | 96.3 ±8.3 1.1× (100) | 97.0 ±3.3 1.1× (100) |
|  | count | small | 100.0 ±176 2.1× (100) | 99.0 ±30 1.4× (100) | 96.3 ±8.0 1.1× (100) | 96.6 ±3.2 1.1× (100) |
|  | mean | large | 100.0 ±98 2.6× (100) | 99.7 ±22 1.7× (100) | 96.2 ±4.7 1.1× (100) | 97.3 ±2.0 1.2× (100) |
|  | mean | small | 100.0 ±96 2.7× (100) | 99.8 ±22 1.8× (100) | 96.3 ±4.7 1.1× (100) | 98.1 ±2.0 1.2× (100) |
| Every key in each of 8 large loads that ran at once, and a few at the very end of a range | mean | large | 100.0 ±46092 1.1× (100) | 100.0 ±422 1.6× (100) | 100.0 ±114 2.2× (100) | 99.9 ±54 2.1× (100) |
|  | mean | small | 100.0 ±45639 1.1× (100) | 100.0 ±421 1.6× (100) | 100.0 ±115 2.2× (100) | 100.0 ±54 2.1× (100) |
| Hot NULL keys | total | large | 100.0 ±164 3.5× (100) | 99.7 ±17 1.7× (100) | 99.4 ±4.0 1.5× (100) | 99.9 ±2.4 1.8× (100) |
|  | total | small | 100.0 ±362 2.9× (100) | 100.0 ±42 2.9× (100) | 100.0 ±9.2 2.1× (100) | 100.0 ±6.1 3.0× (100) |
|  | mean of partners | large | 100.0 ±162 5.1× (100) | 99.9 ±16 2.3× (100) | 99.8 ±3.4 1.8× (100) | 99.9 ±2.3 2.4× (100) |
|  | mean of partners | small | 100.0 ±365 3.5× (100) | 100.0 ±42 4.6× (100) | 100.0 ±8.9 3.2× (100) | 100.0 ±6.1 4.5× (100) |
| LIMIT 10 of 400 equal groups | mean | large | 100.0 ±77 3.8× (100) | 100.0 ±17 2.9× (100) | 100.0 ±3.7 2.0× (100) | 100.0 ±2.2 2.9× (100) |
| LIMIT 3 of 200 large equal groups | mean | large | 100.0 ±25 2.9× (100) | 100.0 ±2.7 1.4× (100) | 99.3 ±0.89 1.3× (100) | 99.3 ±0.33 1.4× (100) |
| HAVING near the top of 200 large equal groups | mean | large | 100.0 ±23 3.8× (100) | 99.9 ±2.8 1.5× (100) | too few (100.0) | none |
|  | mean | small | 100.0 ±23 3.9× (100) | 100.0 ±2.9 1.6× (100) | none | none |
| LIMIT 1, the lowest of 400 skewed totals | total | large | 100.0 ±48191 26.1× (100) | 100.0 ±192 3.5× (100) | 100.0 ±54 2.8× (100) | 100.0 ±20 3.7× (100) |
|  | count | large | 100.0 ±686 2.4× (100) | 100.0 ±50 1.3× (100) | 100.0 ±15 1.5× (100) | 100.0 ±5.6 1.6× (100) |
| LIMIT 10 of unequal groups | total | large | 98.0 ±23 1.2× (100) | 96.0 ±5.0 1.0× (100) | 95.7 ±1.9 1.0× (100) | 94.6 ±0.72 1.0× (100) |
| HAVING that few of 400 equal groups pass | mean | large | 100.0 ±88 7.7× (100) | 100.0 ±15 2.9× (100) | 100.0 ±3.7 2.3× (100) | 100.0 ±2.3 3.1× (100) |
|  | mean | small | 100.0 ±88 7.8× (100) | 100.0 ±16 3.1× (100) | 100.0 ±4.0 2.1× (100) | none |
| HAVING that none passes in the end | count | large | 100.0 ±167 1.8× (100) | 99.8 ±39 1.5× (100) | none | none |
|  | count | small | 100.0 ±167 1.8× (100) | too few (100.0) | none | none |
| max_rows shows 40 of 400 equal groups | count | large | 100.0 ±137 1.8× (100) | 99.8 ±39 1.6× (100) | 99.0 ±14 1.5× (100) | 98.5 ±3.9 1.3× (100) |
|  | count | small | 100.0 ±137 1.8× (100) | 99.4 ±40 1.6× (100) | 99.5 ±14 1.4× (100) | 99.2 ±5.4 1.5× (100) |
|  | mean | large | 100.0 ±44 3.5× (100) | 99.7 ±5.3 1.6× (100) | 99.3 ±1.7 1.3× (100) | 99.9 ±0.80 1.6× (100) |
|  | mean | small | 100.0 ±44 3.5× (100) | 99.7 ±5.3 1.5× (100) | 99.2 ±1.8 1.3× (100) | 99.9 ±0.81 1.6× (100) |
| max_rows shows 40 of 200 large equal groups | total | large | 99.9 ±75 1.9× (100) | 99.2 ±15 1.5× (100) | 98.9 ±5.3 1.4× (100) | 99.2 ±2.1 1.5× (100) |
|  | total | small | 99.7 ±75 2.0× (100) | 99.0 ±15 1.4× (100) | 98.8 ±5.3 1.4× (100) | 99.1 ±2.1 1.4× (100) |
| A ratio that is nearly constant | share of rows | large | 100.0 ±3.3 1.2× (100) | 99.8 ±0.32 1.5× (100) | 98.8 ±0.13 1.4× (100) | 99.4 ±0.067 1.6× (100) |
|  | share of rows | small | 100.0 ±8.9 35.8× (100) | 100.0 ±0.66 1.5× (100) | 99.9 ±0.26 1.9× (100) | 100.0 ±0.16 2.5× (100) |
|  | share of value | large | 100.0 ±41 60.7× (6) | 100.0 ±7.6 10.7× (100) | 100.0 ±1.9 8.2× (100) | 100.0 ±1.1 11.6× (100) |
|  | share of value | small | none | 100.0 ±65 86.3× (77) | 100.0 ±5.2 20.2× (100) | 100.0 ±3.0 38.8× (100) |
| Percentiles | median | large | 98.6 ±61 1.3× (100) | 96.9 ±12 1.1× (100) | 97.1 ±2.9 1.1× (100) | 97.9 ±1.9 1.1× (100) |
|  | median | small | 99.2 ±102 1.4× (98) | 96.8 ±17 1.1× (100) | 96.1 ±3.5 1.1× (100) | 97.2 ±2.2 1.1× (100) |
|  | 99th | large | none | 99.3 ±56 1.4× (22) | 98.9 ±9.9 1.2× (100) | 99.3 ±6.5 1.3× (100) |
|  | 99th | small | none | none | 99.5 ±15 1.4× (100) | 99.9 ±10 1.5× (100) |
|  | median of ties | large | 99.9 ±34 1.0× (100) | 100.0 ±0.13 1.0× (100) | 100.0 ±0.13 1.0× (100) | 100.0 ±0.13 1.0× (100) |
|  | median of ties | small | 99.8 ±50 1.0× (98) | 100.0 ±0.13 1.0× (100) | 100.0 ±0.13 1.0× (100) | 100.0 ±0.13 1.0× (100) |
| Variances | normal | large | none | 100.0 ±17 2.6× (28) | 100.0 ±7.3 3.0× (100) | 100.0 ±6.2 3.7× (100) |
|  | normal | small | none | none | 100.0 ±19 5.9× (96) | 100.0 ±16 8.0× (100) |
|  | lognormal deviation | large | none | 99.8 ±17 1.6× (24) | 99.6 ±4.1 1.5× (100) | 99.7 ±3.2 1.8× (100) |
|  | lognormal deviation | small | none | none | 100.0 ±17 3.3× (90) | 100.0 ±14 3.4× (98) |
|  | Pareto | large | none | 99.5 ±18 1.3× (20) | 99.6 ±8.0 1.7× (100) | 99.9 ±6.3 2.0× (100) |
|  | Pareto | small | none | none | 99.9 ±20 2.5× (40) | 99.9 ±20 3.4× (75) |
| COUNT(DISTINCT) of the shard key | keys | large | 97.6 ±44 1.2× (100) | 95.8 ±9.4 1.0× (100) | 96.4 ±2.7 1.1× (100) | 96.3 ±1.3 1.1× (100) |
|  | keys | small | 99.0 ±84 1.3× (100) | 96.6 ±16 1.1× (100) | 96.4 ±4.7 1.1× (100) | 96.8 ±2.3 1.1× (100) |
|  | total per key | large | 100.0 ±83 5.5× (16) | 99.7 ±7.7 2.1× (100) | 99.8 ±1.7 1.6× (100) | 99.8 ±1.1 2.0× (100) |
|  | total per key | small | none | 100.0 ±35 4.8× (100) | 100.0 ±4.4 2.5× (100) | 100.0 ±3.0 3.4× (100) |
| Focus on the busiest of Zipf groups | mean | large | 98.3 ±4.5 1.3× (100) | 96.7 ±0.80 1.1× (100) | 96.4 ±0.51 1.1× (100) | 96.5 ±0.11 1.1× (100) |
|  | mean | small | 100.0 ±9.7 1.9× (100) | 97.2 ±1.4 1.1× (100) | 97.0 ±0.87 1.1× (100) | 97.4 ±0.20 1.1× (100) |
| Aligned join, partners in different loads | total | large | 100.0 ±1279 6.3× (100) | 99.9 ±101 2.1× (100) | 99.6 ±33 1.7× (100) | 99.8 ±14 2.0× (100) |
|  | total | small | 100.0 ±4505 12.3× (100) | 100.0 ±257 3.7× (100) | 100.0 ±81 2.6× (100) | 100.0 ±39 3.8× (100) |
|  | mean | large | 100.0 ±1216 6.4× (100) | 100.0 ±96 2.2× (100) | 99.6 ±31 1.7× (100) | 99.9 ±13 2.1× (100) |
|  | mean | small | 100.0 ±3300 9.8× (100) | 100.0 ±251 3.8× (100) | 100.0 ±79 2.7× (100) | 100.0 ±38 3.9× (100) |
| Cached lookup | total | large | 99.9 ±98 2.0× (100) | 96.9 ±12 1.1× (100) | 97.4 ±4.0 1.1× (100) | 98.2 ±1.6 1.2× (100) |
|  | total | small | 100.0 ±184 2.6× (100) | 99.5 ±23 1.5× (100) | 98.3 ±7.3 1.2× (100) | 99.5 ±3.2 1.4× (100) |
|  | mean | large | 97.6 ±0.89 1.2× (100) | 96.3 ±0.19 1.1× (100) | 95.1 ±0.070 1.0× (100) | 95.6 ±0.026 1.0× (100) |
|  | mean | small | 99.5 ±1.8 1.5× (100) | 96.5 ±0.31 1.1× (100) | 95.9 ±0.11 1.1× (100) | 96.8 ±0.044 1.1× (100) |
| A lookup's filter, measured and carried to the sampled table | total | large | 100.0 ±73 1.9× (100) | 97.0 ±9.6 1.2× (100) | 96.2 ±3.2 1.1× (100) | 97.4 ±1.3 1.2× (100) |
|  | mean | large | 97.6 ±20 1.2× (100) | 96.2 ±4.6 1.1× (100) | 95.4 ±1.7 1.0× (100) | 95.4 ±0.65 1.0× (100) |
| An extreme value in a lookup | total | large | 95.6 ±0.18 1.1× (100) | 96.6 ±0.041 1.1× (100) | 96.0 ±0.011 1.0× (100) | 95.6 ±0.0055 1.0× (100) |
|  | mean | large | 96.2 ±8.9 1.0× (100) | 96.4 ±2.1 1.1× (100) | 96.0 ±0.62 1.0× (100) | 95.4 ±0.30 1.0× (100) |
| An extreme value in a lookup, met more often | total | large | 93.0 ±0.010 0.9× (100) | 96.0 ±0.0023 1.0× (100) | 96.0 ±0.0023 1.0× (100) | 100.0 ±0.0003 1.1× (100) |
| An extreme partner of 40 extreme rows and 4 ordinary ones | margin | large | 94.0 ±15 0.9× (100) | 96.0 ±3.5 1.1× (100) | 93.0 ±1.1 0.9× (100) | 100.0 ±0.50 1.1× (100) |
| An extreme partner whose 4 ordinary rows are in only one of 100 groups | margin | large | 98.0 ±46 1.2× (100) | 94.0 ±9.7 1.0× (100) | 100.0 ±3.5 1.1× (100) | 94.0 ±1.4 1.0× (100) |
| Pareto values in a lookup | mean | large | 100.0 ±154 2.0× (100) | 99.0 ±20 1.4× (100) | 99.1 ±4.4 1.3× (100) | 99.8 ±2.6 1.5× (100) |
|  | mean | small | 100.0 ±399 1.6× (100) | 100.0 ±41 2.0× (100) | 100.0 ±8.9 1.7× (100) | 100.0 ±5.6 2.4× (100) |
| A huge fan-out in a lookup | count | large | 94.0 ±3.1 0.9× (100) | 95.0 ±0.75 1.0× (100) | 95.0 ±0.75 1.0× (100) | 100.0 ±0.11 1.1× (100) |
|  | mean | large | 97.0 ±0.87 1.2× (100) | 95.0 ±0.19 0.9× (100) | 95.0 ±0.19 0.9× (100) | 92.0 ±0.028 0.9× (100) |
| A costly default for rare rows with no partner | mean | large | 100.0 ±338 1.3× (100) | 99.0 ±37 1.5× (100) | 98.0 ±11 1.2× (100) | 100.0 ±6.1 1.5× (100) |
| A busy key with a modest fan-out, beside many NULL keys | count | large | 99.1 ±35 1.3× (100) | 95.7 ±5.5 1.0× (100) | 95.5 ±1.6 1.0× (100) | 96.1 ±0.77 1.1× (100) |
|  | count | small | 99.9 ±85 2.0× (100) | 95.7 ±9.3 1.0× (100) | 96.6 ±2.7 1.1× (100) | 97.8 ±1.3 1.2× (100) |
|  | total | large | 99.7 ±51 1.7× (100) | 96.7 ±6.6 1.1× (100) | 95.6 ±1.9 1.0× (100) | 97.4 ±0.93 1.1× (100) |
|  | total | small | 100.0 ±109 2.6× (100) | 97.4 ±12 1.1× (100) | 97.2 ±3.2 1.1× (100) | 99.1 ±1.7 1.3× (100) |
| An extreme value in a lookup that no row joins | mean | large | 99.0 ±0.96 1.3× (100) | 95.9 ±0.18 1.0× (100) | 95.9 ±0.18 1.0× (100) | 96.0 ±0.025 1.0× (100) |
|  | mean | small | 99.9 ±2.0 1.7× (100) | 96.2 ±0.30 1.1× (100) | 96.2 ±0.30 1.1× (100) | 97.3 ±0.043 1.1× (100) |
| Rows at the very end of a range that alone have 9 partners | mean | large | 100.0 ±375 1.6× (100) | 100.0 ±29 2.0× (100) | 99.8 ±6.6 1.5× (100) | 100.0 ±4.1 1.9× (100) |
|  | mean | small | 100.0 ±375 1.6× (100) | 100.0 ±29 1.9× (100) | 99.6 ±6.7 1.5× (100) | 100.0 ±4.1 1.9× (100) |
| Gathered lookup | total | large | 100.0 ±630 3.3× (100) | 100.0 ±77 5.0× (100) | 100.0 ±16 3.6× (100) | 100.0 ±11 5.0× (100) |
|  | total | small | 100.0 ±1748 2.3× (100) | 100.0 ±145 6.2× (100) | 100.0 ±39 7.1× (100) | 100.0 ±21 5.6× (100) |
|  | mean | large | 100.0 ±76 6.9× (100) | 100.0 ±5.2 2.4× (100) | 99.9 ±1.1 1.8× (100) | 99.9 ±0.75 2.3× (100) |
|  | mean | small | 100.0 ±150 9.3× (100) | 100.0 ±14 4.3× (100) | 100.0 ±2.8 3.0× (100) | 100.0 ±1.9 4.3× (100) |
| Gathered lookup with a huge fan-out | count | large | 96.0 ±5.6 1.0× (100) | 97.8 ±1.2 1.1× (100) | 97.5 ±0.80 1.1× (100) | 98.5 ±0.17 1.1× (100) |
|  | mean | large | 100.0 ±2.0 1.9× (100) | 97.8 ±0.27 1.2× (100) | 96.8 ±0.17 1.1× (100) | 98.0 ±0.037 1.2× (100) |
| Partitioned lookup with one huge fee | mean | large | 93.0 ±3.7 0.9× (100) | 96.0 ±0.89 1.0× (100) | 96.0 ±0.89 1.0× (100) | 100.0 ±0.13 1.2× (100) |
| Partitioned lookup with one key of 300 rows | count | large | 97.0 ±17 1.1× (100) | 95.9 ±4.0 1.0× (100) | 96.1 ±1.1 1.1× (100) | 96.0 ±0.56 1.0× (100) |
|  | count | small | 96.7 ±30 1.1× (100) | 95.7 ±6.6 1.0× (100) | 95.6 ±1.9 1.0× (100) | 96.5 ±0.92 1.1× (100) |
|  | total | large | 97.3 ±19 1.1× (100) | 95.8 ±4.1 1.0× (100) | 95.9 ±1.2 1.1× (100) | 96.0 ±0.57 1.1× (100) |
|  | total | small | 98.2 ±34 1.2× (100) | 95.7 ±6.7 1.0× (100) | 95.8 ±2.0 1.0× (100) | 96.4 ±0.95 1.1× (100) |
| Partitioned lookup with a huge fan-out | count | large | 96.5 ±5.8 1.1× (100) | 97.8 ±1.2 1.1× (100) | 97.5 ±0.80 1.1× (100) | 97.8 ±0.17 1.1× (100) |
|  | mean | large | 100.0 ±2.5 2.4× (100) | 99.0 ±0.28 1.3× (100) | 97.5 ±0.17 1.1× (100) | 99.0 ±0.039 1.3× (100) |
| Two partitioned lookups in a chain, with an extreme value in the far one | total | large | 99.2 ±0.19 1.3× (100) | 97.2 ±0.035 1.1× (100) | 97.2 ±0.035 1.1× (100) | 97.2 ±0.0049 1.2× (100) |
| Shuffled join, many to many | count | large | 100.0 ±17 1.7× (100) | 96.5 ±2.2 1.1× (100) | 95.5 ±0.62 1.0× (100) | 96.8 ±0.31 1.1× (100) |
|  | mean near zero | large | 100.0 ±6089 13.9× (100) | 100.0 ±1579 4.3× (100) | 100.0 ±734 3.2× (100) | 100.0 ±799 4.6× (100) |
|  | Pareto total | large | 100.0 ±2231 6.0× (100) | 100.0 ±167 33.1× (100) | 100.0 ±47 49.0× (100) | 100.0 ±27 56.2× (100) |
| Shuffled join, sparse | count | large | 100.0 ±1504 1.0× (100) | 100.0 ±172 2.8× (100) | 99.8 ±16 1.8× (100) | 99.1 ±2.7 1.5× (100) |
|  | count | small | none | 100.0 ±410 2.2× (100) | 100.0 ±37 2.7× (100) | 100.0 ±6.1 2.0× (100) |
|  | mean | large | 100.0 ±596401 1.3× (100) | 100.0 ±87511 2.0× (100) | 100.0 ±4304 8.0× (100) | 100.0 ±694 41.5× (100) |
|  | mean | small | none | 100.0 ±296968 1.6× (100) | 100.0 ±12018 4.4× (100) | 100.0 ±1937 24.8× (100) |
| Shuffled join, sparse with 400 hot keys | count | large | 100.0 ±955 1.5× (100) | 100.0 ±33 1.6× (100) | 98.0 ±5.0 1.5× (100) | 92.0 ±0.30 1.0× (100) |
|  | mean | large | 100.0 ±322728 1.3× (100) | 100.0 ±9699 5.5× (100) | 100.0 ±1128 31.4× (100) | 100.0 ±32 58.8× (100) |
| Shuffled join, sparse with Zipf keys | count | large | 100.0 ±4700 1.6× (100) | 100.0 ±358 8.3× (100) | 100.0 ±73 22.1× (100) | 98.0 ±0.32 1.0× (100) |
|  | mean | large | 100.0 ±379936 1.3× (100) | 100.0 ±203910 8.3× (100) | 100.0 ±37109 32.5× (100) | 100.0 ±35 49.3× (100) |
| Shuffled join, sparse with wide rows that wait behind key filters | count | large | 100.0 ±955 1.5× (100) | 100.0 ±33 1.6× (100) | 98.0 ±5.0 1.5× (100) | 94.0 ±0.30 0.9× (100) |
|  | mean | large | 100.0 ±2664 1.7× (100) | 100.0 ±613 12.7× (100) | 100.0 ±114 58.6× (100) | 100.0 ±2.0 7.9× (100) |
| Shuffled join, groups that are mostly one hot key | count | large | 100.0 ±578 1.9× (100) | 99.5 ±17 1.5× (100) | 98.1 ±3.9 1.2× (100) | 98.5 ±1.5 1.2× (100) |
|  | count | small | 100.0 ±1797 1.5× (100) | 100.0 ±36 2.4× (100) | 99.7 ±6.7 1.6× (100) | 100.0 ±2.8 1.8× (100) |
|  | mean | large | 100.0 ±45560 1.6× (100) | 100.0 ±1731 8.2× (100) | 100.0 ±303 28.6× (100) | 100.0 ±176 65.2× (100) |
|  | mean | small | 100.0 ±60423 1.5× (100) | 100.0 ±4620 5.6× (100) | 100.0 ±717 21.4× (100) | 100.0 ±387 59.3× (100) |
|  | mean, unsteady in the key | large | 100.0 ±137 5.2× (100) | 100.0 ±19 5.9× (100) | 100.0 ±2.9 3.4× (100) | 100.0 ±1.4 4.4× (100) |
|  | mean, unsteady in the key | small | 100.0 ±137 3.8× (100) | 100.0 ±52 12.8× (100) | 100.0 ±7.8 7.0× (100) | 100.0 ±3.8 9.2× (100) |
| Shuffled join, one key hot on both sides | Pareto mean | large | 100.0 ±2373 1.7× (100) | 100.0 ±116 4.6× (100) | 100.0 ±31 14.0× (100) | 100.0 ±6.1 5.3× (100) |
| Shuffled join, a hub among right rows that are deferred | count | large | 100.0 ±1465 1.2× (100) | 100.0 ±108 1.7× (100) | 98.0 ±35 1.2× (100) | 99.2 ±15 1.7× (100) |
|  | total | large | 100.0 ±23983 1.2× (100) | 100.0 ±850 2.2× (100) | 100.0 ±189 2.4× (100) | 100.0 ±113 1.6× (100) |
| Shuffled join, outliers in short shard keys that share a join key with few partners | total | large | 100.0 ±1631466 1.1× (100) | 100.0 ±1111 1.3× (100) | 100.0 ±124 1.0× (100) | 100.0 ±0.049 10.0× (100) |
| Shuffled join, extremes that only an expression makes | quotient | large | 100.0 ±4915 3.3× (100) | 100.0 ±272 11.7× (100) | 100.0 ±86 24.2× (100) | 100.0 ±62 30.1× (100) |
|  | EXP | large | 100.0 ±7530 3.9× (100) | 100.0 ±397 20.2× (100) | 100.0 ±118 64.9× (100) | 100.0 ±97 >99× (100) |
|  | product | large | 100.0 ±611285 >99× (100) | 100.0 ±5616 2.3× (100) | 100.0 ±1097 4.6× (100) | 100.0 ±779 3.3× (100) |
|  | rare CASE | large | 100.0 ±119424 >99× (100) | 100.0 ±5210 4.3× (100) | 100.0 ±1036 16.6× (100) | 100.0 ±750 41.1× (100) |
| Shuffled join, values that are huge only for small groups | mean | large | 100.0 ±84 2.4× (100) | 100.0 ±14 3.3× (100) | 100.0 ±4.3 1.9× (100) | 99.6 ±0.31 1.5× (100) |
|  | mean | small | 100.0 ±76854 >99× (100) | 100.0 ±20050 1.3× (100) | 100.0 ±1530 1.6× (100) | 100.0 ±141 12.0× (100) |
| Shuffled join, a hot key that varies far more than the rest of its group | mean | large | 100.0 ±1.6 2.7× (100) | 96.5 ±0.12 1.1× (100) | 96.5 ±0.12 1.1× (100) | 96.0 ±0.017 1.1× (100) |
| Shuffled join, many to many, focused by the analyst | count | large | 100.0 ±382 3.7× (100) | 100.0 ±40 3.9× (100) | 100.0 ±8.8 2.0× (100) | 100.0 ±5.3 2.4× (100) |
|  | mean | large | 100.0 ±18586 2.5× (100) | 100.0 ±1137 13.0× (100) | 100.0 ±271 32.3× (100) | 100.0 ±205 89.8× (100) |
| Shuffled join, sparse, focused by the analyst | count | large | 100.0 ±3161 1.1× (100) | 100.0 ±204 4.4× (100) | 100.0 ±29 2.5× (100) | 98.7 ±1.7 1.2× (100) |
|  | mean | large | 100.0 ±5048 1.6× (100) | 100.0 ±2018 4.0× (100) | 100.0 ±293 27.9× (100) | 100.0 ±31 25.6× (100) |
| A date plus a number of days | late | large | none | none | none | none |
|  | total | large | none | none | none | none |
|  | yr | large | none | none | none | none |
| A capped division by zero | rare | large | 99.0 ±0.96 1.2× (100) | 96.0 ±0.22 1.1× (100) | 96.0 ±0.22 1.1× (100) | 97.0 ±0.032 1.1× (100) |
|  | often | large | 98.0 ±3.3 1.1× (100) | 98.0 ±0.74 1.1× (100) | 95.0 ±0.69 1.0× (100) | 94.0 ±0.10 1.0× (100) |
|  | total | large | 99.0 ±4.1 1.3× (100) | 96.0 ±0.94 1.0× (100) | 94.0 ±0.89 0.9× (100) | 98.0 ±0.13 1.1× (100) |
| A median of quotients, some 0/0 | median | large | 100.0 ±4.2 1.0× (100) | 100.0 ±0.15 1.7× (100) | 100.0 ±0.15 1.7× (100) | 100.0 ±0.15 1.9× (100) |
| Keys with no partner, grouped by the partner's key | count | large | 93.0 ±1.2 0.9× (100) | 97.0 ±0.070 1.0× (100) | 97.0 ±0.070 1.0× (100) | 98.0 ±0.0099 1.2× (100) |
|  | total | large | 96.0 ±1.3 1.0× (100) | 96.0 ±0.13 1.1× (100) | 96.0 ±0.13 1.1× (100) | 99.0 ±0.018 1.2× (100) |
| One restless key among steady ones, cut into blocks | rate | large | 100.0 ±165 1.8× (100) | 97.6 ±43 1.2× (100) | 97.1 ±6.7 1.1× (100) | 98.2 ±2.9 1.2× (100) |
|  | rate | small | 100.0 ±165 1.8× (100) | 97.4 ±42 1.2× (100) | 96.4 ±6.5 1.1× (100) | 98.6 ±2.8 1.2× (100) |
|  | mean | large | 100.0 ±1.3 1.3× (100) | 95.9 ±0.30 1.0× (100) | 96.0 ±0.049 1.1× (100) | 97.9 ±0.020 1.2× (100) |
|  | mean | small | 100.0 ±1.3 1.3× (100) | 96.2 ±0.30 1.1× (100) | 95.9 ±0.049 1.0× (100) | 97.8 ±0.020 1.2× (100) |
| A restless hot key of 250 rows | mean | large | 100.0 ±7.5 2.4× (100) | 96.6 ±0.97 1.1× (100) | 95.9 ±0.61 1.0× (100) | 97.5 ±0.14 1.1× (100) |
|  | mean | small | 100.0 ±7.7 2.4× (100) | 97.0 ±0.97 1.1× (100) | 96.9 ±0.61 1.1× (100) | 98.1 ±0.14 1.1× (100) |
| An outlier in a lookup that has its own fan-out | total | large | 100.0 ±3122 1.3× (100) | 100.0 ±145 2.5× (100) | 100.0 ±52 2.2× (100) | 100.0 ±21 1.8× (100) |
|  | total | small | 100.0 ±3154 1.3× (100) | 100.0 ±145 2.5× (100) | 100.0 ±52 2.2× (100) | 100.0 ±21 1.8× (100) |
|  | mean | large | 100.0 ±1606 1.2× (100) | 100.0 ±139 1.8× (100) | 99.5 ±56 2.1× (100) | 100.0 ±30 3.5× (100) |
|  | mean | small | 100.0 ±1637 1.2× (100) | 100.0 ±138 1.8× (100) | 99.4 ±55 2.1× (100) | 100.0 ±30 3.5× (100) |
| Products of means near zero | product | large | 100.0 ±2278 4.8× (100) | 99.9 ±311 1.8× (100) | 98.3 ±56 1.2× (100) | 97.8 ±24 1.2× (100) |
|  | product | small | 100.0 ±2185 5.0× (100) | 100.0 ±279 1.9× (100) | 98.7 ±53 1.3× (100) | 97.6 ±23 1.1× (100) |
|  | square | large | 100.0 ±1766 3.3× (100) | 99.3 ±315 1.5× (100) | 97.6 ±72 1.2× (100) | 98.1 ±31 1.2× (100) |
|  | square | small | 100.0 ±1718 3.4× (100) | 99.2 ±305 1.5× (100) | 97.9 ±69 1.2× (100) | 97.5 ±30 1.1× (100) |
| Two tables with the same shard key, joined on another column | count | large | 100.0 ±87 3.0× (100) | 97.0 ±1.00 1.2× (100) | 99.0 ±0.79 1.3× (100) | 98.0 ±0.12 1.1× (100) |
| LIMIT under an order that begins with a key | mean | large | 100.0 ±55 1.6× (100) | 99.0 ±23 1.2× (100) | 99.3 ±3.8 1.3× (100) | 99.3 ±1.3 1.4× (100) |
| LIMIT by an estimate after a tie | mean | large | 100.0 ±52 1.4× (100) | 98.0 ±23 1.1× (100) | 98.3 ±4.5 1.2× (100) | 99.0 ±1.3 1.4× (100) |
| LIMIT by a comparison | mean | large | 100.0 ±83 3.0× (100) | 100.0 ±35 2.1× (100) | 100.0 ±4.9 2.0× (100) | 100.0 ±1.5 2.1× (100) |
| HAVING with IN | mean | large | 100.0 ±72 3.6× (100) | 99.9 ±23 1.4× (100) | none | none |
|  | mean | small | 100.0 ±72 3.6× (100) | none | none | none |
| The lowest 5 of 400 equal counts | n | large | 95.2 ±95 1.0× (100) | 96.2 ±25 1.1× (100) | 98.2 ±4.8 1.2× (100) | 97.2 ±1.2 1.2× (100) |
| Shares of the total | share | large | 100.0 ±72 1.9× (100) | 97.4 ±9.6 1.1× (100) | 97.4 ±1.4 1.1× (100) | 97.4 ±1.4 1.1× (100) |
|  | share | small | 100.0 ±183 3.0× (100) | 98.8 ±18 1.3× (100) | 99.3 ±2.6 1.3× (100) | 99.3 ±2.6 1.3× (100) |
|  | Pareto share | large | 100.0 ±148 2.8× (100) | 99.0 ±14 1.3× (100) | 99.1 ±1.8 1.4× (100) | 99.1 ±1.8 1.4× (100) |
|  | Pareto share | small | 100.0 ±442 5.1× (100) | 100.0 ±31 1.8× (100) | 100.0 ±4.3 1.9× (100) | 100.0 ±4.3 1.9× (100) |
|  | of a total near zero | large | none | none | none | none |
|  | of a total near zero | small | none | none | none | none |
| A share that is nearly all, but for a group that is seldom met | share | large | 100.0 ±0.31 3.7× (100) | 100.0 ±0.025 1.5× (100) | 98.0 ±0.0036 1.4× (100) | 98.0 ±0.0036 1.4× (100) |
|  | filtered | large | 100.0 ±0.31 3.7× (100) | 100.0 ±0.025 1.5× (100) | 98.0 ±0.0036 1.4× (100) | 98.0 ±0.0036 1.4× (100) |
|  | total | large | 93.0 ±3.8 0.8× (100) | 96.0 ±0.93 1.0× (100) | 95.0 ±0.13 1.0× (100) | 95.0 ±0.13 1.0× (100) |
|  | greatest mean | large | none | none | none | none |
|  | kinds | large | 100.0 ±11398 >99× (100) | 100.0 ±712 >99× (100) | 100.0 ±102 >99× (100) | 100.0 ±102 >99× (100) |
| This month against last | change | large | 99.8 ±457 1.7× (95) | 97.1 ±222 1.1× (95) | 95.8 ±134 1.0× (95) | 97.2 ±43 1.1× (95) |
|  | change | small | 100.0 ±518 1.5× (100) | 95.8 ±193 1.0× (100) | 96.5 ±86 1.1× (100) | 97.2 ±23 1.2× (100) |
|  | year on year | large | none | 97.0 ±10 1.2× (40) | 96.1 ±5.0 1.0× (40) | 97.6 ±1.4 1.1× (40) |
|  | year on year | small | none | 96.0 ±10 1.1× (100) | 95.8 ±5.0 1.0× (100) | 96.5 ±1.4 1.1× (100) |
|  | running | large | 97.1 ±10 1.1× (100) | 98.4 ±2.2 1.2× (100) | 97.2 ±1.2 1.1× (100) | 96.7 ±0.32 1.1× (100) |
|  | running | small | 94.8 ±6.6 1.0× (100) | 98.5 ±1.5 1.2× (100) | 96.8 ±0.77 1.1× (100) | 94.8 ±0.20 1.0× (100) |
|  | moving | large | 98.1 ±21 1.2× (100) | 97.4 ±4.0 1.1× (100) | 96.8 ±2.0 1.1× (100) | 97.2 ±0.57 1.1× (100) |
|  | moving | small | 98.2 ±21 1.3× (100) | 96.5 ±4.2 1.1× (100) | 94.5 ±2.2 1.0× (100) | 96.5 ±0.58 1.0× (100) |
| Each month of the year against all twelve | above the mean of means | large | 99.8 ±470 1.6× (100) | 97.2 ±346 1.1× (100) | 96.7 ±98 1.1× (100) | 97.0 ±78 1.1× (100) |
|  | share of the greatest | large | none | 100.0 ±18 2.8× (100) | 100.0 ±2.2 2.3× (100) | 100.0 ±2.0 2.3× (100) |
| Windows over groups of which many are unseen | row before | large | 96.7 ±42 1.1× (95) | 95.8 ±9.4 1.0× (95) | 96.2 ±3.0 1.1× (95) | 95.6 ±1.4 1.0× (95) |
|  | row before | small | 97.5 ±85 1.2× (100) | 96.0 ±16 1.0× (100) | 95.9 ±5.1 1.1× (100) | 97.1 ±2.3 1.1× (100) |
|  | running | large | 93.2 ±7.9 0.9× (100) | 93.7 ±1.9 0.9× (100) | 98.0 ±0.65 1.2× (100) | 93.5 ±0.28 0.9× (100) |
|  | running | small | 92.5 ±6.5 0.9× (100) | 96.7 ±1.6 1.1× (100) | 97.7 ±0.55 1.2× (100) | 93.1 ±0.23 0.9× (100) |
|  | from the far end | large | 92.9 ±4.2 0.8× (100) | 96.0 ±1.0 1.0× (100) | 91.5 ±0.33 0.8× (100) | 94.6 ±0.14 1.0× (100) |
|  | from the far end | small | 92.3 ±4.6 0.9× (100) | 95.8 ±1.1 1.1× (100) | 91.4 ±0.36 0.8× (100) | 94.4 ±0.15 0.9× (100) |
|  | mean | large | none | 100.0 ±33 3.3× (100) | 100.0 ±16 2.4× (100) | 100.0 ±3.1 1.4× (100) |
|  | mean | small | none | 100.0 ±33 3.3× (100) | 100.0 ±16 2.4× (100) | 100.0 ±3.1 1.4× (100) |
| Ranks of unequal groups | rank | large | 100.0 ±158 2.8× (100) | 100.0 ±31 3.5× (100) | 100.0 ±11 >99× (100) | 100.0 ±6.7 >99× (100) |
|  | rank | small | 100.0 ±62 1.2× (100) | 100.0 ±37 1.6× (100) | 100.0 ±16 2.2× (100) | 100.0 ±8.0 2.5× (100) |
|  | total | large | 99.8 ±72 1.8× (100) | 97.4 ±9.6 1.1× (100) | 97.4 ±3.3 1.1× (100) | 97.3 ±1.4 1.1× (100) |
|  | total | small | 100.0 ±140 2.7× (100) | 98.9 ±18 1.3× (100) | 97.6 ±6.0 1.2× (100) | 98.9 ±2.6 1.3× (100) |
| The top 3 ranks of 400 equal groups | rank | large | 100.0 ±9988 1.0× (100) | 100.0 ±9988 1.4× (100) | 100.0 ±9988 1.0× (100) | 100.0 ±9462 1.0× (100) |
|  | mean | large | 100.0 ±253 4.1× (100) | 100.0 ±17 3.0× (100) | 100.0 ±3.8 2.6× (100) | 100.0 ±2.3 4.0× (100) |
| The best of 40 equal groups in each of 10 partitions | total | large | 100.0 ±166 1.8× (100) | 100.0 ±40 1.8× (100) | 100.0 ±15 1.7× (100) | 99.9 ±5.9 2.3× (100) |
| Groups above the mean of 400 equal ones | total | large | 100.0 ±235 1.9× (100) | 99.9 ±52 2.1× (100) | 99.7 ±14 1.5× (100) | 99.5 ±5.4 1.7× (100) |
|  | total | small | 100.0 ±236 1.9× (100) | 99.8 ±51 2.1× (100) | 99.3 ±14 1.4× (100) | none |
| Aggregates of 400 equal groups | greatest | large | 100.0 ±148 1.7× (100) | 100.0 ±38 1.8× (100) | 100.0 ±11 2.1× (100) | 100.0 ±5.7 2.4× (100) |
|  | least mean | large | 100.0 ±124 3.0× (80) | 100.0 ±15 3.0× (100) | 100.0 ±3.2 2.7× (100) | 100.0 ±2.0 4.0× (100) |
|  | mean | large | 95.0 ±4.0 0.9× (100) | 96.0 ±0.95 1.0× (100) | 92.0 ±0.26 0.8× (100) | 94.0 ±0.13 0.9× (100) |
|  | total of some that are NULL | large | 92.0 ±9.1 0.8× (100) | 99.0 ±2.0 1.1× (100) | 96.0 ±0.56 1.0× (100) | 96.0 ±0.28 1.0× (100) |
|  | how many are not | large | 100.0 ±49 1.6× (100) | 100.0 ±39 1.7× (100) | 100.0 ±17 3.2× (100) | 100.0 ±13 6.8× (100) |
| A total of the groups that pass a HAVING | total | large | 99.8 ±72 1.9× (100) | 97.4 ±9.6 1.1× (100) | 97.3 ±1.4 1.1× (100) | 97.3 ±1.4 1.1× (100) |
|  | total | small | 100.0 ±245 2.5× (100) | 99.4 ±19 1.4× (100) | 98.7 ±2.2 1.3× (100) | 98.7 ±2.2 1.3× (100) |
|  | of all that pass | large | none | none | none | none |
|  | of all that pass | small | none | none | none | none |
| ROLLUP with NULL keys | Pareto total | large | 99.8 ±658 2.6× (100) | 99.3 ±21 1.5× (100) | 99.1 ±4.7 1.3× (100) | 99.5 ±2.7 1.5× (100) |
|  | Pareto total | small | 100.0 ±758 3.3× (100) | 99.3 ±21 1.5× (100) | 98.9 ±4.8 1.3× (100) | 99.4 ±2.8 1.5× (100) |
|  | mean | large | 99.8 ±279 2.2× (100) | 98.5 ±11 1.3× (100) | 97.8 ±2.8 1.2× (100) | 98.4 ±1.5 1.3× (100) |
|  | mean | small | 99.9 ±314 2.9× (100) | 98.3 ±12 1.3× (100) | 97.8 ±2.9 1.2× (100) | 98.7 ±1.6 1.3× (100) |
|  | count | large | 99.1 ±62 1.6× (100) | 96.8 ±7.3 1.1× (100) | 96.5 ±2.1 1.1× (100) | 95.6 ±1.0 1.0× (100) |
|  | count | small | 99.5 ±65 1.8× (100) | 97.4 ±7.8 1.1× (100) | 96.3 ±2.3 1.1× (100) | 96.5 ±1.1 1.0× (100) |
| A CTE joined to itself | growth | large | 100.0 ±124 5.1× (3) | 99.1 ±29 1.4× (99) | 97.9 ±2.9 1.2× (100) | 97.9 ±2.9 1.2× (100) |
|  | growth | small | none | 100.0 ±131 5.0× (20) | 99.7 ±6.0 1.5× (100) | 99.7 ±6.0 1.5× (100) |
|  | change | large | 100.0 ±823 2.2× (100) | 98.4 ±365 1.2× (100) | 98.0 ±119 1.2× (100) | 98.0 ±119 1.2× (100) |
|  | change | small | 100.0 ±1399 3.8× (100) | 99.8 ±438 1.6× (100) | 99.8 ±202 1.5× (100) | 99.8 ±202 1.5× (100) |
|  | ratio of means near zero | large | none | none | none | none |
|  | ratio of means near zero | small | none | none | none | none |
| A join of two tables' groups | ratio | large | none | 100.0 ±68 5.0× (5) | 100.0 ±28 3.0× (15) | 100.0 ±28 3.0× (15) |
|  | ratio | small | none | none | none | none |
|  | difference | large | 100.0 ±96 2.4× (100) | 98.3 ±11 1.2× (100) | 98.0 ±1.5 1.2× (100) | 98.0 ±1.5 1.2× (100) |
|  | difference | small | 100.0 ±258 4.1× (100) | 99.7 ±22 1.5× (100) | 99.7 ±3.0 1.5× (100) | 99.7 ±3.0 1.5× (100) |
| Groups joined to a small table, and summed again | total | large | 100.0 ±96 2.1× (100) | 97.4 ±12 1.2× (100) | 97.8 ±1.6 1.2× (100) | 97.8 ±1.6 1.2× (100) |
|  | total | small | 100.0 ±252 3.7× (100) | 99.2 ±23 1.4× (100) | 99.3 ±3.2 1.4× (100) | 99.3 ±3.2 1.4× (100) |
|  | mean | large | 100.0 ±124 2.3× (41) | 98.3 ±9.5 1.2× (100) | 98.5 ±1.3 1.2× (100) | 98.5 ±1.3 1.2× (100) |
|  | mean | small | too few (0.1) | 99.8 ±20 1.6× (100) | 99.9 ±2.8 1.6× (100) | 99.9 ±2.8 1.6× (100) |
|  | weighted | large | none | none | none | none |
|  | weighted | small | none | 100.0 ±30 6.8× (5) | 100.0 ±22 5.8× (5) | 100.0 ±22 5.8× (5) |
| UNION ALL of two tables | total | large | 100.0 ±108 2.7× (100) | 99.2 ±9.7 1.4× (100) | 98.6 ±2.6 1.2× (100) | 99.3 ±1.3 1.4× (100) |
|  | total | small | 100.0 ±307 5.0× (100) | 100.0 ±23 1.8× (100) | 99.5 ±5.3 1.5× (100) | 100.0 ±3.2 1.8× (100) |
|  | mean | large | 100.0 ±105 2.9× (100) | 99.1 ±8.9 1.4× (100) | 98.7 ±2.2 1.3× (100) | 99.5 ±1.2 1.5× (100) |
|  | mean | small | 100.0 ±302 5.3× (100) | 100.0 ±22 2.0× (100) | 100.0 ±4.8 1.6× (100) | 100.0 ±3.0 2.1× (100) |
| FULL JOIN | count | large | 98.9 ±88 1.4× (100) | 96.4 ±12 1.1× (100) | 96.0 ±3.4 1.0× (100) | 97.0 ±1.7 1.1× (100) |
|  | count | small | 100.0 ±490 3.9× (100) | 98.6 ±22 1.2× (100) | 97.6 ±5.9 1.2× (100) | 97.5 ±3.0 1.2× (100) |
|  | total | large | 100.0 ±1983 5.4× (100) | 99.9 ±99 2.0× (100) | 99.7 ±22 1.7× (100) | 100.0 ±14 2.0× (100) |
|  | total | small | 100.0 ±10516 24.0× (100) | 100.0 ±305 3.8× (100) | 100.0 ±59 2.7× (100) | 100.0 ±41 3.5× (100) |
| Shares of a shuffled join | share | large | none | 100.0 ±4250 >99× (100) | 100.0 ±199 61.5× (100) | 100.0 ±141 88.8× (100) |
|  | share | small | none | 100.0 ±11956 >99× (100) | 100.0 ±554 >99× (100) | 100.0 ±384 >99× (100) |
| COUNT(DISTINCT) of other columns | Zipf values | large | 100.0 ±712 2.1× (100) | 100.0 ±127 1.5× (100) | 100.0 ±21 1.2× (100) | 99.4 ±5.9 1.1× (100) |
|  | Zipf values | small | 100.0 ±812 1.9× (100) | 100.0 ±134 1.4× (100) | 100.0 ±23 1.1× (100) | 98.8 ±6.5 1.1× (100) |
|  | total | large | 99.9 ±71 1.8× (100) | 97.8 ±9.7 1.1× (100) | 97.4 ±2.7 1.1× (100) | 97.3 ±1.4 1.1× (100) |
|  | total | small | 100.0 ±182 3.0× (100) | 98.9 ±18 1.3× (100) | 97.5 ±4.8 1.1× (100) | 98.9 ±2.6 1.3× (100) |
| COUNT(DISTINCT) of a column with few values | even values | large | 100.0 ±42 1.0× (100) | 100.0 ±2.6 >99× (100) | 100.0 ±0.0000 1.0× (100) | 100.0 ±0.0000 (100) |
|  | even values | small | 100.0 ±66 1.0× (100) | 100.0 ±17 >99× (100) | 100.0 ±2.0 16.0× (100) | 100.0 ±0.0000 1.0× (100) |
| COUNT(DISTINCT) of two columns, beside a median | Zipf values | large | 100.0 ±713 2.1× (100) | 100.0 ±127 1.5× (100) | 100.0 ±21 1.2× (100) | 99.4 ±5.9 1.1× (100) |
|  | Zipf values | small | 100.0 ±812 1.9× (100) | 100.0 ±134 1.4× (100) | 100.0 ±23 1.1× (100) | 98.9 ±6.5 1.1× (100) |
|  | shard keys | large | 96.2 ±25 1.0× (100) | 95.4 ±5.7 1.0× (100) | 96.6 ±1.7 1.1× (100) | 96.1 ±0.82 1.0× (100) |
|  | shard keys | small | 96.9 ±43 1.1× (100) | 96.2 ±9.5 1.1× (100) | 95.9 ±2.8 1.0× (100) | 96.2 ±1.4 1.1× (100) |
|  | median | large | 98.4 ±40 1.3× (100) | 97.4 ±8.1 1.2× (100) | 97.7 ±2.5 1.2× (100) | 99.1 ±1.3 1.3× (100) |
|  | median | small | 99.3 ±90 1.6× (100) | 97.6 ±14 1.2× (100) | 97.7 ±4.2 1.2× (100) | 98.8 ±2.1 1.2× (100) |
| ROLLUP of what takes no two steps | deviation | large | 100.0 ±7.7 3.4× (5) | 99.9 ±7.7 2.2× (42) | 99.8 ±2.1 2.9× (100) | 99.8 ±2.1 2.9× (100) |
|  | deviation | small | none | none | 100.0 ±6.6 7.2× (100) | 100.0 ±6.6 7.2× (100) |
|  | median | large | 98.4 ±37 1.3× (100) | 97.8 ±7.6 1.2× (100) | 98.9 ±1.2 1.3× (100) | 98.9 ±1.2 1.3× (100) |
|  | median | small | 99.1 ±86 1.5× (100) | 97.8 ±14 1.2× (100) | 98.8 ±2.0 1.2× (100) | 98.8 ±2.0 1.2× (100) |
| An aggregate for each key, and then over the keys | mean total | large | 100.0 ±235 4.9× (100) | 99.7 ±16 1.8× (100) | 99.9 ±4.4 1.5× (100) | 99.9 ±2.2 1.8× (100) |
|  | mean total | small | 100.0 ±660 10.9× (100) | 100.0 ±39 3.1× (100) | 100.0 ±10 2.1× (100) | 100.0 ±5.7 3.1× (100) |
|  | mean of means | large | 100.0 ±743 18.4× (100) | 100.0 ±48 5.5× (100) | 100.0 ±12 3.9× (100) | 100.0 ±6.8 5.4× (100) |
|  | mean of means | small | 100.0 ±2169 44.6× (100) | 100.0 ±130 11.8× (100) | 100.0 ±33 7.7× (100) | 100.0 ±19 11.9× (100) |
|  | large | large | 100.0 ±885 1.6× (100) | 100.0 ±97 2.3× (100) | 100.0 ±28 1.9× (100) | 100.0 ±13 2.2× (100) |
|  | large | small | 100.0 ±39936 1.4× (100) | 100.0 ±188 2.4× (100) | 100.0 ±58 2.6× (100) | 100.0 ±26 1.7× (100) |
|  | mean rows | large | 100.0 ±127 4.2× (100) | 99.7 ±9.0 1.6× (100) | 99.0 ±2.5 1.4× (100) | 99.8 ±1.2 1.7× (100) |
|  | mean rows | small | 100.0 ±353 8.0× (100) | 100.0 ±22 2.8× (100) | 100.0 ±5.9 2.0× (100) | 100.0 ±3.2 2.8× (100) |
| Keys that pass a HAVING, by their number of rows | keys | large | 96.8 ±54 1.1× (100) | 97.7 ±11 1.2× (100) | 98.1 ±2.4 1.2× (100) | 97.8 ±0.92 1.3× (100) |
|  | total | large | 100.0 ±98 2.2× (100) | 98.6 ±12 1.4× (100) | 98.2 ±3.2 1.3× (100) | 99.2 ±1.7 1.4× (100) |
| Percentiles of the keys' totals | median | large | 100.0 ±75 2.5× (27) | 99.4 ±16 1.5× (100) | 99.1 ±3.4 1.3× (100) | 99.6 ±2.4 1.5× (100) |
|  | median | small | none | 100.0 ±36 2.3× (100) | 99.9 ±6.7 1.7× (100) | 100.0 ±5.1 2.0× (100) |
|  | 90th | large | none | 99.9 ±27 2.0× (73) | 100.0 ±5.9 1.9× (100) | 99.9 ±4.6 2.3× (100) |
|  | 90th | small | none | none | 100.0 ±15 2.9× (100) | 100.0 ±12 3.5× (100) |
| Rows joined to their keys' totals, of which some are hot | mean total | large | 100.0 ±418 7.1× (100) | 100.0 ±29 2.3× (100) | 99.8 ±10 1.8× (100) | 99.8 ±4.1 2.3× (100) |
|  | mean total | small | 100.0 ±1249 15.9× (100) | 100.0 ±70 4.2× (100) | 100.0 ±24 3.1× (100) | 100.0 ±9.6 4.2× (100) |
|  | margin | large | 100.0 ±566 5.6× (100) | 100.0 ±41 1.9× (100) | 99.7 ±15 1.6× (100) | 99.9 ±5.8 2.0× (100) |
|  | margin | small | 100.0 ±1786 13.0× (100) | 100.0 ±97 3.6× (100) | 100.0 ±34 2.6× (100) | 100.0 ±13 3.6× (100) |
|  | mean of means | large | 100.0 ±1162 21.7× (100) | 100.0 ±75 6.2× (100) | 100.0 ±26 4.3× (100) | 100.0 ±11 5.9× (100) |
|  | mean of means | small | 100.0 ±3746 50.8× (100) | 100.0 ±207 12.9× (100) | 100.0 ±71 8.7× (100) | 100.0 ±31 13.6× (100) |
|  | count | large | 100.0 ±127 2.5× (100) | 98.4 ±14 1.3× (100) | 98.0 ±6.4 1.1× (100) | 98.7 ±2.0 1.2× (100) |
|  | count | small | 100.0 ±273 2.4× (100) | 99.8 ±30 1.6× (100) | 99.6 ±12 1.3× (100) | 99.8 ±4.3 1.6× (100) |
|  | weighted | large | 100.0 ±2011 19.1× (100) | 100.0 ±136 5.5× (100) | 100.0 ±47 3.9× (100) | 100.0 ±19 5.5× (100) |
|  | weighted | small | 100.0 ±6446 46.2× (100) | 100.0 ±333 12.5× (100) | 100.0 ±110 8.6× (100) | 100.0 ±45 12.8× (100) |
| Rows above their own key's mean | count | large | 99.9 ±97 1.8× (100) | 97.4 ±13 1.1× (100) | 96.9 ±4.4 1.1× (100) | 97.2 ±1.7 1.1× (100) |
|  | count | small | 100.0 ±171 2.3× (100) | 99.3 ±24 1.3× (100) | 97.6 ±7.8 1.2× (100) | 98.5 ±3.3 1.3× (100) |
|  | total | large | 100.0 ±232 2.9× (100) | 99.8 ±26 1.8× (100) | 99.5 ±7.4 1.5× (100) | 99.8 ±3.7 1.8× (100) |
|  | total | small | 100.0 ±590 2.2× (100) | 100.0 ±65 3.0× (100) | 100.0 ±17 2.2× (100) | 100.0 ±9.4 3.1× (100) |
| A left join to groups that may pass a HAVING | total | large | 100.0 ±185 2.0× (100) | 98.2 ±29 1.4× (100) | 98.5 ±3.2 1.3× (100) | 98.5 ±3.2 1.3× (100) |
|  | total | small | 100.0 ±184 2.1× (100) | 98.4 ±28 1.3× (100) | 97.9 ±3.0 1.2× (100) | 97.9 ±3.0 1.2× (100) |
|  | difference | large | none | none | none | none |
|  | difference | small | none | none | none | none |
| Rows above the mean | count | large | 97.5 ±61 1.2× (100) | 95.9 ±13 1.1× (100) | 96.8 ±4.7 1.1× (100) | 95.7 ±1.8 1.0× (100) |
|  | count | small | 98.4 ±108 1.2× (100) | 96.8 ±22 1.1× (100) | 96.0 ±8.0 1.0× (100) | 96.0 ±3.1 1.1× (100) |
|  | total | large | 100.0 ±172 2.0× (100) | 99.2 ±24 1.3× (100) | 98.6 ±6.8 1.2× (100) | 99.1 ±3.2 1.4× (100) |
|  | total | small | 100.0 ±469 1.7× (100) | 100.0 ±53 1.8× (100) | 99.7 ±15 1.5× (100) | 100.0 ±7.3 2.0× (100) |
| Rows above their own group's mean | count | large | 96.8 ±47 1.1× (100) | 96.1 ±10 1.1× (100) | 97.2 ±3.6 1.1× (100) | 95.8 ±1.5 1.0× (100) |
|  | count | small | 97.6 ±85 1.2× (100) | 96.6 ±17 1.1× (100) | 96.2 ±6.1 1.0× (100) | 96.7 ±2.5 1.1× (100) |
|  | mean | large | 100.0 ±87 2.3× (100) | 98.7 ±9.0 1.2× (100) | 98.3 ±2.5 1.2× (100) | 98.5 ±1.2 1.3× (100) |
|  | mean | small | 100.0 ±172 3.1× (100) | 99.9 ±19 1.6× (100) | 99.3 ±5.2 1.4× (100) | 99.8 ±2.6 1.7× (100) |
| Correlations and regressions | correlation | large | 100.0 ±87 31.5× (3) | 100.0 ±9.5 5.8× (100) | 100.0 ±1.5 4.6× (100) | 100.0 ±1.2 5.4× (100) |
|  | correlation | small | none | 100.0 ±81 24.0× (28) | 100.0 ±4.0 9.1× (99) | 100.0 ±3.3 11.1× (100) |
|  | of none | large | 100.0 ±2587 3.8× (4) | 99.2 ±480 1.5× (100) | 99.3 ±269 1.4× (100) | 99.5 ±191 1.5× (100) |
|  | of none | small | none | 100.0 ±2119 4.0× (29) | 100.0 ±248 1.8× (99) | 100.0 ±216 2.1× (100) |
|  | Pareto covariance | large | 100.0 ±7272 15.0× (100) | 100.0 ±1123 4.3× (100) | 100.0 ±275 3.6× (100) | 100.0 ±236 4.4× (100) |
|  | Pareto covariance | small | 100.0 ±18249 34.6× (100) | 100.0 ±2035 9.0× (100) | 100.0 ±574 7.6× (100) | 100.0 ±475 9.2× (100) |
|  | slope | large | 100.0 ±132 8.2× (10) | 100.0 ±10 3.2× (100) | 99.9 ±1.7 2.4× (100) | 100.0 ±1.4 2.9× (100) |
|  | slope | small | none | 100.0 ±57 10.0× (100) | 100.0 ±4.4 4.7× (100) | 100.0 ±3.6 5.5× (100) |
|  | intercept | large | 100.0 ±8551 8.0× (10) | 100.0 ±1001 3.0× (100) | 100.0 ±382 2.2× (100) | 100.0 ±311 2.7× (100) |
|  | intercept | small | none | 100.0 ±3757 9.6× (100) | 100.0 ±596 4.4× (100) | 100.0 ±468 5.1× (100) |
| A projection of sorted rows, with outliers in hot partners | margin | large | 99.2 ±22 1.5× (100) | 97.1 ±3.4 1.1× (100) | 96.2 ±0.96 1.0× (100) | 96.7 ±0.47 1.1× (100) |
|  | margin | small | 100.0 ±66 2.4× (100) | 98.6 ±7.4 1.2× (100) | 97.2 ±2.0 1.1× (100) | 98.2 ±1.0 1.2× (100) |
|  | product | large | 100.0 ±186 3.0× (100) | 99.4 ±21 1.7× (100) | 99.4 ±4.6 1.5× (100) | 99.7 ±2.9 1.6× (100) |
|  | product | small | 100.0 ±470 2.0× (100) | 100.0 ±54 2.6× (100) | 99.9 ±11 1.9× (100) | 100.0 ±7.4 2.7× (100) |
|  | count | large | 96.4 ±29 1.1× (100) | 95.6 ±6.7 1.0× (100) | 96.4 ±1.9 1.1× (100) | 96.0 ±0.94 1.1× (100) |
|  | count | small | 97.3 ±59 1.1× (100) | 95.8 ±13 1.0× (100) | 96.6 ±3.8 1.1× (100) | 96.3 ±1.9 1.1× (100) |
| A projection's rows that have no partner | uncovered | large | 97.0 ±37 1.0× (100) | 95.0 ±7.9 1.0× (100) | 95.0 ±2.4 1.0× (100) | 97.0 ±1.1 1.1× (100) |
|  | mean | large | 94.0 ±0.32 0.9× (100) | 94.0 ±0.069 1.0× (100) | 97.0 ±0.021 1.2× (100) | 96.0 ±0.0098 1.0× (100) |
| A projection that follows a trickle of unalike loads | total | large | 96.0 ±4.6 1.1× (100) | 96.0 ±1.0 1.0× (100) | 96.0 ±0.71 1.0× (100) | 97.0 ±0.14 1.1× (100) |
|  | mean | large | 95.0 ±0.58 1.0× (100) | 99.0 ±0.12 1.2× (100) | 99.0 ±0.086 1.2× (100) | 97.0 ±0.017 1.1× (100) |
|  | count | large | 95.0 ±0.54 0.9× (100) | 94.0 ±0.094 0.9× (100) | 96.0 ±0.065 1.0× (100) | 100.0 ±0.013 1.2× (100) |
| Paced, and usable after a small first round | mean | large | 96.0 ±0.27 1.0× (100) | 96.0 ±0.27 1.0× (100) | 96.0 ±0.27 1.0× (100) | 96.0 ±0.27 1.0× (100) |
|  | total | large | 97.0 ±0.69 1.0× (100) | 97.0 ±0.69 1.0× (100) | 97.0 ±0.69 1.0× (100) | 97.0 ±0.68 1.0× (100) |
| Paced, and harder than its plan expects | total | large | 97.0 ±1.7 1.1× (100) | 97.0 ±1.7 1.1× (100) | 98.0 ±0.59 1.1× (100) | 97.0 ±0.58 1.0× (100) |
| Paced, with many groups | mean | large | 96.6 ±0.54 1.1× (100) | 96.6 ±0.54 1.1× (100) | 96.6 ±0.54 1.1× (100) | 97.0 ±0.51 1.1× (100) |
|  | mean | small | 98.1 ±0.97 1.2× (100) | 98.1 ±0.97 1.2× (100) | 98.1 ±0.97 1.2× (100) | 98.0 ±0.93 1.2× (100) |
