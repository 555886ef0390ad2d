# Coverage at `156ce9e9`

This table is of main's sampler, before [the merge](../one-engine.md). [The manual](../../docs/coverage.md) says how to read it.

Each case ran 1000 times, at `156ce9e9`, in 89 minutes on 22 cores. Of the 2032 entries with intervals, 0 fall short.

| Case | Column | Groups | Early | First | Stopping | Last |
|---|---|---|---|---|---|---|
| Ample evidence | mean | large | 96.3 ±0.87 1.1× (100) | 95.9 ±0.20 1.0× (100) | 97.1 ±0.13 1.1× (100) | 95.4 ±0.028 1.0× (100) |
|  | total | large | 96.6 ±0.95 1.1× (100) | 95.7 ±0.21 1.0× (100) | 96.8 ±0.13 1.1× (100) | 94.8 ±0.029 1.0× (100) |
|  | ratio | large | 97.1 ±5.6 1.1× (100) | 96.6 ±1.2 1.1× (100) | 96.1 ±0.78 1.1× (100) | 96.0 ±0.17 1.0× (100) |
| Lognormal values | mean, σ 1 | large | 100.0 ±83 2.2× (100) | 98.1 ±9.1 1.2× (100) | 97.2 ±3.0 1.1× (100) | 98.3 ±1.3 1.2× (100) |
|  | mean, σ 1 | small | 100.0 ±160 3.0× (100) | 99.6 ±18 1.5× (100) | 98.7 ±5.7 1.3× (100) | 99.7 ±2.6 1.5× (100) |
|  | mean, σ 2 | large | 100.0 ±261 2.0× (100) | 99.5 ±35 1.5× (100) | 99.2 ±9.6 1.4× (100) | 99.6 ±4.6 1.6× (100) |
|  | mean, σ 2 | small | 100.0 ±848 1.6× (100) | 100.0 ±80 2.3× (100) | 99.9 ±22 1.9× (100) | 100.0 ±11 2.6× (100) |
| Pareto values | mean, α 1.1 | large | 100.0 ±205 1.9× (100) | 99.4 ±27 1.5× (100) | 99.3 ±5.9 1.4× (100) | 99.7 ±3.6 1.7× (100) |
|  | mean, α 1.1 | small | 100.0 ±661 1.5× (100) | 100.0 ±64 2.3× (100) | 100.0 ±14 1.9× (100) | 100.0 ±9.4 2.6× (100) |
|  | total, α 1.5 | large | 100.0 ±139 2.4× (100) | 99.0 ±15 1.4× (100) | 98.3 ±3.5 1.2× (100) | 99.4 ±2.0 1.4× (100) |
|  | total, α 1.5 | small | 100.0 ±329 2.0× (100) | 100.0 ±39 1.8× (100) | 99.8 ±8.4 1.6× (100) | 100.0 ±5.3 2.1× (100) |
|  | mean, α 2.5 | large | 100.0 ±47 2.4× (100) | 98.6 ±5.3 1.3× (100) | 97.8 ±1.3 1.2× (100) | 98.7 ±0.72 1.3× (100) |
|  | mean, α 2.5 | small | 100.0 ±93 2.4× (100) | 99.9 ±11 1.7× (100) | 99.3 ±2.7 1.4× (100) | 99.9 ±1.6 1.8× (100) |
| Pareto values, one group | mean, α 1.1 | large | 97.2 ±17 1.1× (100) | 95.8 ±2.6 1.0× (100) | 95.6 ±0.77 1.0× (100) | 96.5 ±0.30 1.1× (100) |
|  | total, α 1.5 | large | 97.4 ±9.2 1.1× (100) | 96.6 ±1.7 1.1× (100) | 95.9 ±0.53 1.0× (100) | 95.6 ±0.20 1.0× (100) |
|  | mean, α 2.5 | large | 96.9 ±3.1 1.1× (100) | 94.5 ±0.65 1.0× (100) | 96.3 ±0.23 1.0× (100) | 96.0 ±0.086 1.0× (100) |
| Negative values | mean of losses | large | 100.0 ±62 2.2× (100) | 99.5 ±8.0 1.6× (100) | 99.4 ±1.7 1.5× (100) | 99.7 ±1.1 1.7× (100) |
|  | mean of losses | small | 100.0 ±145 1.7× (100) | 100.0 ±18 2.4× (100) | 100.0 ±3.8 2.2× (100) | 100.0 ±2.6 2.7× (100) |
|  | total of both signs | large | 100.0 ±1342 3.3× (100) | 99.5 ±354 1.5× (100) | 99.3 ±118 1.4× (100) | 99.7 ±83 1.6× (100) |
|  | total of both signs | small | 100.0 ±3390 6.1× (100) | 100.0 ±527 2.3× (100) | 100.0 ±182 2.1× (100) | 100.0 ±151 2.6× (100) |
| A constant with rare huge errors | mean | large | 99.6 ±50 1.6× (100) | 97.5 ±7.0 1.2× (100) | 97.1 ±2.0 1.1× (100) | 97.6 ±1.0 1.2× (100) |
|  | mean | small | 99.9 ±1581 2.2× (100) | 98.9 ±103 1.5× (100) | 98.7 ±20 1.4× (100) | 98.9 ±15 1.5× (100) |
|  | total | large | 100.0 ±23 5.5× (100) | 100.0 ±2.5 9.8× (100) | 100.0 ±0.54 6.9× (100) | 100.0 ±0.35 9.7× (100) |
|  | total | small | 100.0 ±1639 3.7× (100) | 100.0 ±147 11.2× (100) | 100.0 ±39 13.3× (100) | 100.0 ±21 10.6× (100) |
| So many errors that the lists overflow | mean | large | 100.0 ±547991 1.2× (100) | 98.7 ±115 1.4× (100) | 98.1 ±44 1.2× (100) | 98.9 ±20 1.4× (100) |
|  | mean | small | 100.0 ±1696162 1.1× (100) | 100.0 ±252 1.6× (100) | 99.4 ±96 1.5× (100) | 99.8 ±46 2.0× (100) |
|  | total | large | 100.0 ±548043 1.2× (100) | 98.6 ±109 1.4× (100) | 98.1 ±44 1.2× (100) | 98.9 ±16 1.0× (100) |
|  | total | small | 100.0 ±1696220 1.1× (100) | 100.0 ±246 1.4× (100) | 99.4 ±73 1.3× (100) | 99.8 ±29 1.0× (100) |
|  | mean, with noise | large | 100.0 ±2971 1.2× (100) | 99.4 ±115 1.5× (100) | 98.6 ±49 1.3× (100) | 99.5 ±24 1.6× (100) |
|  | mean, with noise | small | 100.0 ±8502 1.1× (100) | 100.0 ±198 1.5× (100) | 99.8 ±84 1.7× (100) | 99.9 ±48 2.4× (100) |
| Errors of all sizes that overflow the lists | mean | large | 100.0 ±232 1.5× (100) | 99.6 ±28 1.7× (100) | 99.5 ±5.5 1.6× (100) | 99.8 ±3.4 2.0× (100) |
|  | mean | small | 100.0 ±72933 1.3× (100) | 99.9 ±93 1.9× (100) | 99.8 ±18 2.1× (100) | 99.9 ±12 2.6× (100) |
|  | total | large | 100.0 ±213 1.2× (100) | 99.9 ±19 1.5× (100) | 99.9 ±4.1 1.5× (100) | 100.0 ±2.3 1.2× (100) |
|  | total | small | 100.0 ±72935 1.1× (100) | 100.0 ±53 1.3× (100) | 100.0 ±11 1.2× (100) | 100.0 ±6.4 1.1× (100) |
| Errors too common to be extreme | mean | large | 99.8 ±36 1.6× (100) | 97.0 ±6.9 1.1× (100) | 96.7 ±1.9 1.1× (100) | 97.6 ±0.98 1.2× (100) |
|  | mean | small | 100.0 ±81 1.4× (100) | 98.6 ±13 1.3× (100) | 97.7 ±3.5 1.2× (100) | 98.9 ±2.0 1.4× (100) |
|  | total | large | 99.7 ±68 1.7× (100) | 96.9 ±9.6 1.1× (100) | 96.6 ±2.7 1.1× (100) | 97.2 ±1.4 1.1× (100) |
|  | total | small | 100.0 ±134 2.6× (100) | 98.2 ±18 1.2× (100) | 97.5 ±4.8 1.1× (100) | 98.4 ±2.6 1.2× (100) |
| Extremes that only an expression makes | mean of a quotient | large | 100.0 ±447 2.6× (100) | 100.0 ±54 2.8× (100) | 99.9 ±11 2.1× (100) | 100.0 ±7.5 2.8× (100) |
|  | mean of a quotient | small | 100.0 ±1338 1.9× (100) | 100.0 ±127 4.0× (100) | 100.0 ±33 3.4× (100) | 100.0 ±23 4.7× (100) |
|  | mean of a square | large | 100.0 ±221 2.3× (100) | 99.4 ±30 1.5× (100) | 98.6 ±7.4 1.3× (100) | 99.5 ±4.3 1.5× (100) |
|  | mean of a square | small | 100.0 ±644 1.8× (100) | 100.0 ±68 2.3× (100) | 99.8 ±16 1.7× (100) | 100.0 ±10 2.2× (100) |
|  | mean of a rare CASE | large | 100.0 ±3055 8.4× (100) | 100.0 ±238 37.3× (100) | 100.0 ±76 64.1× (100) | 100.0 ±54 96.3× (100) |
|  | mean of a rare CASE | small | 100.0 ±9725 5.0× (100) | 100.0 ±660 23.3× (100) | 100.0 ±171 75.8× (100) | 100.0 ±136 >99× (100) |
| Extremes that only an expression makes, one group | mean of a quotient | large | 100.0 ±17 2.1× (100) | 98.2 ±2.1 1.2× (100) | 96.8 ±0.59 1.1× (100) | 98.6 ±0.30 1.2× (100) |
|  | mean of a milder quotient | large | 98.8 ±6.0 1.3× (100) | 96.9 ±1.2 1.1× (100) | 96.4 ±0.35 1.1× (100) | 95.7 ±0.17 1.1× (100) |
|  | total of a product | large | 100.0 ±51 5.5× (100) | 100.0 ±3.9 1.8× (100) | 99.5 ±0.91 1.5× (100) | 100.0 ±0.55 1.8× (100) |
|  | total of a rarer CASE | large | 100.0 ±300 >99× (100) | 100.0 ±32 >99× (100) | 100.0 ±6.4 >99× (100) | 100.0 ±4.6 >99× (100) |
| Extremes that only an expression makes, with no warning in a range | divisor of both signs | large | none | none | none | none |
|  | computed divisor of both signs | large | none | none | none | none |
|  | divisor with zeros | large | 97.7 ±1.0 1.1× (100) | 96.2 ±0.23 1.1× (100) | 95.4 ±0.033 1.0× (100) | 95.4 ±0.033 1.0× (100) |
|  | divisor that is a difference | large | none | none | none | none |
|  | EXP | large | 95.4 ±3.9 1.0× (100) | 97.0 ±0.90 1.1× (100) | 96.9 ±0.13 1.0× (100) | 96.9 ±0.13 1.0× (100) |
|  | EXP of a normal | large | 100.0 ±101 3.3× (100) | 98.7 ±10 1.3× (100) | 99.2 ±1.4 1.4× (100) | 99.2 ±1.4 1.4× (100) |
|  | POWER | large | 96.1 ±4.2 1.0× (100) | 96.1 ±0.96 1.0× (100) | 96.2 ±0.14 1.1× (100) | 96.2 ±0.14 1.1× (100) |
|  | product | large | 100.0 ±1298 1.5× (100) | 95.8 ±62 1.2× (100) | 98.6 ±8.6 1.3× (100) | 98.6 ±8.6 1.3× (100) |
| Values that are ordinary for the table, and huge for small groups | mean | large | 99.0 ±10 1.4× (100) | 96.7 ±1.9 1.1× (100) | 96.3 ±0.68 1.1× (100) | 96.8 ±0.26 1.1× (100) |
|  | mean | small | 100.0 ±12147 1.2× (100) | 100.0 ±235 1.8× (100) | 99.9 ±91 1.9× (100) | 100.0 ±49 2.6× (100) |
|  | total | large | 96.9 ±29 1.1× (100) | 95.9 ±6.5 1.0× (100) | 96.2 ±2.4 1.1× (100) | 96.2 ±0.93 1.1× (100) |
|  | total | small | 100.0 ±12159 1.1× (100) | 100.0 ±230 1.6× (100) | 99.9 ±71 1.5× (100) | 100.0 ±31 1.2× (100) |
|  | mean near 1 | large | 97.9 ±18 1.2× (100) | 96.4 ±3.6 1.1× (100) | 95.9 ±1.4 1.0× (100) | 96.1 ±0.52 1.1× (100) |
|  | mean near 1 | small | 100.0 ±8.7 1.3× (100) | 100.0 ±0.86 2.6× (100) | 100.0 ±0.30 2.0× (100) | 100.0 ±0.16 2.8× (100) |
| Values that are ordinary for the table, and huge under a filter | mean | large | 100.0 ±2950 1.2× (100) | 100.0 ±152 2.1× (100) | 100.0 ±29 2.7× (100) | 100.0 ±29 2.7× (100) |
|  | total | large | 100.0 ±2964 1.2× (100) | 100.0 ±153 2.0× (100) | 100.0 ±21 1.9× (100) | 100.0 ±21 1.9× (100) |
|  | deviation | large | none | none | none | none |
| Differences that are extreme where neither column is | margin | large | 100.0 ±40 5.2× (100) | 99.9 ±3.2 1.7× (100) | 99.1 ±0.79 1.3× (100) | 99.7 ±0.46 1.6× (100) |
|  | days | large | 100.0 ±95 5.3× (100) | 99.9 ±7.2 1.8× (100) | 99.4 ±1.8 1.4× (100) | 99.6 ±1.0 1.6× (100) |
|  | seconds | large | 100.0 ±93 5.3× (100) | 99.9 ±7.1 1.8× (100) | 99.4 ±1.7 1.4× (100) | 99.6 ±1.0 1.6× (100) |
| Differences that are extreme, by group | margin | large | 100.0 ±1670 61.5× (100) | 100.0 ±108 6.7× (100) | 100.0 ±22 4.3× (100) | 100.0 ±15 6.6× (100) |
|  | margin | small | 100.0 ±4556 >99× (100) | 100.0 ±293 11.7× (100) | 100.0 ±58 9.1× (100) | 100.0 ±41 11.2× (100) |
|  | margin far from zero | large | 100.0 ±11 61.5× (100) | 100.0 ±0.69 6.7× (100) | 100.0 ±0.14 4.3× (100) | 100.0 ±0.099 6.6× (100) |
|  | margin far from zero | small | 100.0 ±30 >99× (100) | 100.0 ±1.9 11.7× (100) | 100.0 ±0.38 9.1× (100) | 100.0 ±0.27 11.2× (100) |
| Rare values beyond the 99th percentile, in groups far narrower than their table | mean | large | 100.0 ±27 4.7× (100) | 100.0 ±2.0 1.8× (100) | 99.2 ±0.61 1.4× (100) | 99.7 ±0.29 1.8× (100) |
|  | mean | small | 100.0 ±23 4.8× (100) | 100.0 ±1.8 1.8× (100) | 99.1 ±0.53 1.4× (100) | 99.7 ±0.25 1.8× (100) |
| Extremes that a function makes | TAN | large | none | none | none | none |
|  | parsed from text | large | none | none | none | none |
|  | length | large | 100.0 ±295 2.2× (100) | 100.0 ±33 1.7× (100) | 99.4 ±4.8 1.3× (100) | 99.4 ±4.8 1.3× (100) |
|  | TAN in one branch | large | none | none | none | none |
| A divisor that all but cancels in a few rows | floats | large | none | none | none | none |
|  | integers | large | none | none | none | none |
| Extremes that an expression makes in only one of 100 groups | rare CASE | large | 100.0 ±26294 1.1× (100) | 100.0 ±301 1.9× (100) | 100.0 ±109 2.8× (100) | 100.0 ±79 5.1× (100) |
|  | quotient | large | 99.9 ±82 2.1× (100) | 100.0 ±15 1.9× (100) | 100.0 ±4.5 1.8× (100) | 100.0 ±2.1 1.8× (100) |
| A difference that is extreme in only one of 100 groups | margin | large | 100.0 ±416 7.4× (100) | 100.0 ±29 3.7× (100) | 100.0 ±7.5 2.2× (100) | 100.0 ±4.1 3.1× (100) |
|  | beyond the 99th percentile | large | 100.0 ±2269 10.8× (100) | 100.0 ±120 4.5× (100) | 100.0 ±30 2.8× (100) | 100.0 ±17 4.3× (100) |
| A difference of two tables that is extreme in only one of 100 groups | margin | large | 100.0 ±431 7.2× (100) | 100.0 ±29 3.5× (100) | 100.0 ±6.6 2.3× (100) | 100.0 ±4.1 3.2× (100) |
| Skewed values under a FILTER that keeps 1 in 100 | mean | large | 100.0 ±694 1.6× (100) | 100.0 ±64 2.1× (100) | 99.6 ±14 1.6× (100) | 100.0 ±9.0 2.0× (100) |
|  | total | large | 100.0 ±294 2.3× (100) | 100.0 ±33 1.8× (100) | 99.9 ±7.2 1.6× (100) | 100.0 ±4.5 2.0× (100) |
| Partners just short of hot | count | large | 97.3 ±29 1.1× (100) | 96.3 ±5.7 1.1× (100) | 96.1 ±1.7 1.1× (100) | 96.1 ±0.81 1.1× (100) |
|  | count | small | 99.1 ±57 1.4× (100) | 96.4 ±9.3 1.1× (100) | 96.5 ±2.7 1.1× (100) | 96.1 ±1.3 1.1× (100) |
|  | mean | large | 98.6 ±20 1.3× (100) | 96.6 ±2.9 1.1× (100) | 96.6 ±0.86 1.1× (100) | 96.4 ±0.42 1.1× (100) |
|  | mean | small | 99.9 ±43 1.8× (100) | 97.3 ±5.0 1.1× (100) | 96.8 ±1.4 1.1× (100) | 97.1 ±0.71 1.1× (100) |
| Keys just short of hot, and unlike the rest | count | large | 96.6 ±28 1.1× (100) | 96.2 ±5.7 1.1× (100) | 96.2 ±1.7 1.1× (100) | 96.0 ±0.81 1.1× (100) |
|  | count | small | 96.6 ±48 1.1× (100) | 96.3 ±9.3 1.1× (100) | 96.1 ±2.7 1.1× (100) | 96.2 ±1.3 1.1× (100) |
|  | share | large | 96.7 ±31 1.1× (100) | 96.2 ±6.2 1.1× (100) | 96.0 ±1.8 1.1× (100) | 96.2 ±0.88 1.1× (100) |
|  | share | small | 98.0 ±56 1.2× (100) | 96.2 ±9.7 1.1× (100) | 96.1 ±2.8 1.0× (100) | 96.2 ±1.4 1.1× (100) |
|  | mean | large | 98.6 ±19 1.3× (100) | 96.4 ±2.9 1.1× (100) | 96.4 ±0.85 1.1× (100) | 96.7 ±0.42 1.1× (100) |
|  | mean | small | 99.8 ±40 1.6× (100) | 97.2 ±5.0 1.1× (100) | 96.6 ±1.4 1.1× (100) | 97.3 ±0.71 1.1× (100) |
| A key just short of hot in each of a few groups | count | large | 100.0 ±122 2.0× (100) | 99.6 ±25 1.5× (100) | 98.1 ±7.3 1.2× (100) | 96.9 ±2.5 1.1× (100) |
|  | count | small | 100.0 ±122 2.0× (100) | 99.6 ±25 1.5× (100) | 98.1 ±7.3 1.2× (100) | 96.9 ±2.5 1.1× (100) |
|  | mean | large | 100.0 ±98 3.1× (100) | 99.9 ±15 1.7× (100) | 98.4 ±4.2 1.3× (100) | 97.9 ±1.5 1.2× (100) |
|  | mean | small | 100.0 ±98 3.2× (100) | 99.8 ±15 1.7× (100) | 98.5 ±4.3 1.3× (100) | 97.7 ±1.5 1.2× (100) |
| A key just short of hot in each of a few groups, in a table with too many such keys to set aside | count | large | 100.0 ±122 2.0× (100) | 99.7 ±25 1.5× (100) | 97.4 ±4.0 1.1× (100) | 96.9 ±2.5 1.1× (100) |
|  | count | small | 100.0 ±122 2.0× (100) | 99.7 ±25 1.5× (100) | 97.5 ±4.0 1.1× (100) | 96.6 ±2.5 1.1× (100) |
|  | mean | large | 100.0 ±97 3.1× (100) | 99.9 ±15 1.7× (100) | 97.9 ±2.3 1.2× (100) | 97.7 ±1.5 1.2× (100) |
|  | mean | small | 100.0 ±98 3.2× (100) | 99.9 ±15 1.7× (100) | 98.0 ±2.3 1.2× (100) | 97.8 ±1.5 1.2× (100) |
| Keys just short of hot and beyond the 99th percentile, too many to set aside | count | large | 99.8 ±37 1.7× (100) | 99.6 ±7.7 1.5× (100) | 97.8 ±2.3 1.2× (100) | 96.6 ±0.80 1.1× (100) |
|  | count | small | 99.8 ±37 1.7× (100) | 99.6 ±7.7 1.5× (100) | 97.9 ±2.3 1.2× (100) | 96.7 ±0.80 1.1× (100) |
|  | mean | large | 100.0 ±35 4.2× (100) | 99.9 ±3.1 1.7× (100) | 98.6 ±0.84 1.3× (100) | 98.2 ±0.31 1.2× (100) |
|  | mean | small | 100.0 ±35 4.2× (100) | 99.9 ±3.1 1.7× (100) | 98.4 ±0.84 1.2× (100) | 98.4 ±0.31 1.2× (100) |
| Keys of three times the usual size, at the very end of a range | mean | large | 100.0 ±21047 1.2× (100) | 99.0 ±112 1.3× (100) | 98.1 ±30 1.2× (100) | 99.3 ±16 1.4× (100) |
|  | mean | small | 100.0 ±20930 1.2× (100) | 99.1 ±112 1.3× (100) | 98.1 ±30 1.2× (100) | 99.1 ±16 1.4× (100) |
|  | margin | large | 100.0 ±59578 6.9× (100) | 100.0 ±153 1.7× (100) | 99.2 ±34 1.4× (100) | 99.9 ±20 1.7× (100) |
|  | margin | small | 100.0 ±59184 6.9× (100) | 100.0 ±153 1.7× (100) | 99.2 ±34 1.4× (100) | 99.8 ±20 1.8× (100) |
| Keys of their table's usual size, at the very end of a range, in groups of far smaller keys | mean | large | 100.0 ±244 1.5× (100) | 97.6 ±47 1.2× (100) | 97.0 ±16 1.1× (100) | 98.0 ±6.6 1.2× (100) |
|  | mean | small | 100.0 ±244 1.5× (100) | 97.3 ±47 1.1× (100) | 97.0 ±16 1.1× (100) | 98.0 ±6.6 1.2× (100) |
| Keys of over twice their table's usual size, at the very end of a range, in groups of far smaller keys | mean | large | 99.8 ±153 1.6× (100) | 97.1 ±23 1.1× (100) | 96.9 ±8.2 1.1× (100) | 97.2 ±3.3 1.1× (100) |
|  | mean | small | 99.8 ±153 1.6× (100) | 97.3 ±23 1.1× (100) | 96.6 ±8.1 1.1× (100) | 97.2 ±3.3 1.1× (100) |
| Keys at the very end of a range that lie whole in one group, where the rest are spread over all | mean | large | 100.0 ±244 1.7× (100) | 99.0 ±25 1.3× (100) | 98.2 ±6.8 1.2× (100) | 99.5 ±3.6 1.4× (100) |
|  | mean | small | 100.0 ±244 1.7× (100) | 98.9 ±26 1.3× (100) | 97.9 ±7.0 1.2× (100) | 99.3 ±3.7 1.4× (100) |
| Keys whose rows lie further out than any other key's in each of 6 loads, though single rows lie further still | mean | large | 100.0 ±0.19 7.8× (100) | 100.0 ±0.013 2.4× (100) | 99.7 ±0.0030 1.5× (100) | 99.8 ±0.0012 1.6× (100) |
|  | mean | small | 100.0 ±0.19 7.7× (100) | 100.0 ±0.013 2.4× (100) | 99.6 ±0.0030 1.5× (100) | 99.8 ±0.0012 1.5× (100) |
|  | scaled | large | 100.0 ±4.4 17.3× (100) | 100.0 ±0.25 4.7× (100) | 100.0 ±0.048 2.4× (100) | 100.0 ±0.021 2.8× (100) |
|  | scaled | small | 100.0 ±4.4 17.2× (100) | 100.0 ±0.25 4.7× (100) | 100.0 ±0.048 2.4× (100) | 100.0 ±0.021 2.8× (100) |
|  | stepped | large | 100.0 ±3.4 2.9× (100) | 99.7 ±0.45 1.6× (100) | 98.6 ±0.13 1.3× (100) | 97.9 ±0.045 1.2× (100) |
|  | stepped | small | 100.0 ±3.4 2.9× (100) | 99.8 ±0.45 1.6× (100) | 98.6 ±0.13 1.3× (100) | 97.8 ±0.045 1.2× (100) |
|  | EXP | large | 100.0 ±209 11.7× (100) | 100.0 ±18 11.4× (100) | 100.0 ±3.3 5.5× (100) | 100.0 ±1.5 6.7× (100) |
|  | EXP | small | 100.0 ±209 11.7× (100) | 100.0 ±18 11.4× (100) | 100.0 ±3.3 5.4× (100) | 100.0 ±1.5 6.7× (100) |
| The same, times a partner's column | mean | large | 100.0 ±1758 8.0× (100) | 100.0 ±84 2.5× (100) | 99.6 ±14 1.5× (100) | 99.8 ±7.5 1.6× (100) |
|  | mean | small | 100.0 ±1761 8.0× (100) | 100.0 ±83 2.5× (100) | 99.7 ±14 1.5× (100) | 99.8 ±7.5 1.6× (100) |
| Keys with no values, among keys that have all | GREATEST | large | 100.0 ±9.6 2.3× (100) | 98.4 ±0.96 1.2× (100) | 97.8 ±0.59 1.2× (100) | 98.5 ±0.14 1.2× (100) |
|  | GREATEST | small | 100.0 ±9.6 2.3× (100) | 98.2 ±0.95 1.2× (100) | 97.7 ±0.58 1.2× (100) | 98.6 ±0.14 1.3× (100) |
|  | total per row | large | 100.0 ±45 10.5× (27) | 98.4 ±0.96 1.2× (100) | 97.8 ±0.59 1.2× (100) | 98.5 ±0.14 1.2× (100) |
|  | total per row | small | 100.0 ±45 10.5× (27) | 98.2 ±0.95 1.2× (100) | 97.7 ±0.58 1.2× (100) | 98.6 ±0.14 1.3× (100) |
|  | ratio | large | 100.0 ±45 10.5× (27) | 98.4 ±0.95 1.2× (100) | 97.9 ±0.59 1.2× (100) | 98.6 ±0.14 1.2× (100) |
|  | ratio | small | 100.0 ±45 10.5× (27) | 98.3 ±0.95 1.2× (100) | 97.7 ±0.58 1.2× (100) | 98.6 ±0.14 1.3× (100) |
| Keys with all their values, among keys that have one | total | large | 100.0 ±123 1.9× (100) | 97.2 ±20 1.1× (100) | 96.7 ±7.2 1.1× (100) | 97.7 ±2.8 1.2× (100) |
|  | total | small | 100.0 ±123 2.0× (100) | 97.4 ±20 1.1× (100) | 96.7 ±7.2 1.1× (100) | 97.5 ±2.8 1.1× (100) |
|  | FILTER | large | 100.0 ±123 1.9× (100) | 97.2 ±20 1.1× (100) | 96.7 ±7.2 1.1× (100) | 97.7 ±2.8 1.2× (100) |
|  | FILTER | small | 100.0 ±123 2.0× (100) | 97.4 ±20 1.1× (100) | 96.7 ±7.2 1.1× (100) | 97.5 ±2.8 1.1× (100) |
| Keys that are rounded the other way | FLOOR | large | 100.0 ±9.4 2.5× (100) | 98.7 ±0.89 1.3× (100) | 98.7 ±0.89 1.3× (100) | 98.9 ±0.13 1.3× (100) |
|  | FLOOR | small | 100.0 ±9.4 2.5× (100) | 98.8 ±0.89 1.3× (100) | 98.8 ±0.89 1.3× (100) | 98.9 ±0.13 1.3× (100) |
|  | ROUND | large | 100.0 ±7.2 1.8× (100) | 97.6 ±0.81 1.2× (100) | 97.6 ±0.81 1.2× (100) | 97.7 ±0.12 1.2× (100) |
|  | ROUND | small | 100.0 ±7.2 1.9× (100) | 97.6 ±0.81 1.2× (100) | 97.6 ±0.81 1.2× (100) | 97.9 ±0.12 1.2× (100) |
|  | cast | large | 100.0 ±7.2 1.8× (100) | 97.6 ±0.81 1.2× (100) | 97.6 ±0.81 1.2× (100) | 97.7 ±0.12 1.2× (100) |
|  | cast | small | 100.0 ±7.2 1.9× (100) | 97.6 ±0.81 1.2× (100) | 97.6 ±0.81 1.2× (100) | 97.9 ±0.12 1.2× (100) |
| Keys that are high in one sum and low in another | ratio | large | none | 99.4 ±0.12 1.4× (100) | 98.5 ±0.036 1.3× (100) | 99.5 ±0.016 1.5× (100) |
|  | ratio | small | none | 99.5 ±0.12 1.5× (100) | 98.6 ±0.036 1.3× (100) | 99.5 ±0.016 1.5× (100) |
|  | difference | large | 100.0 ±29683 4.0× (100) | 99.4 ±93 1.4× (100) | 98.5 ±28 1.3× (100) | 99.5 ±13 1.5× (100) |
|  | difference | small | 100.0 ±29397 4.0× (100) | 99.5 ±92 1.5× (100) | 98.6 ±28 1.3× (100) | 99.5 ±13 1.5× (100) |
| Keys at the other end of a range from their group | variance | large | none | 96.1 ±21 1.2× (93) | 97.6 ±9.0 1.2× (100) | 98.7 ±4.9 1.3× (100) |
|  | variance | small | none | 96.2 ±21 1.2× (93) | 97.9 ±9.1 1.2× (100) | 98.8 ±5.0 1.3× (100) |
| A range that leaves out its column's centre, after a small load | mean | large | 100.0 ±14872 1.2× (100) | 100.0 ±152 1.7× (100) | 99.0 ±62 1.4× (100) | 99.7 ±29 2.0× (100) |
|  | mean | small | 100.0 ±14872 1.2× (100) | 100.0 ±152 1.7× (100) | 99.1 ±62 1.4× (100) | 99.8 ±29 2.0× (100) |
| Keys at the very end of a range that are large on both sides of a join | mean | large | 100.0 ±49554 1.2× (100) | 100.0 ±342 1.7× (100) | 99.8 ±68 1.7× (100) | 100.0 ±31 3.1× (100) |
| Groups that are mostly one hot key | count | large | 97.4 ±14 1.2× (100) | 96.4 ±3.0 1.1× (100) | 96.4 ±1.1 1.1× (100) | 96.4 ±0.43 1.1× (100) |
|  | count | small | 98.6 ±30 1.3× (100) | 96.5 ±5.6 1.1× (100) | 96.3 ±2.1 1.1× (100) | 96.8 ±0.80 1.1× (100) |
|  | mean | large | 99.8 ±31 1.7× (100) | 97.3 ±4.3 1.1× (100) | 96.6 ±1.5 1.1× (100) | 97.2 ±0.61 1.1× (100) |
|  | mean | small | 100.0 ±75 2.8× (100) | 98.5 ±7.8 1.2× (100) | 97.2 ±2.6 1.1× (100) | 98.6 ±1.1 1.3× (100) |
|  | mean, fixed for the key | large | 99.9 ±18 2.2× (100) | 98.4 ±1.7 1.3× (100) | 97.6 ±0.58 1.2× (100) | 98.5 ±0.25 1.3× (100) |
|  | mean, fixed for the key | small | 100.0 ±40 3.8× (100) | 99.5 ±3.5 1.5× (100) | 98.7 ±1.1 1.3× (100) | 99.5 ±0.49 1.5× (100) |
|  | mean, unsteady in the key | large | 99.7 ±12 1.7× (100) | 97.2 ±1.6 1.1× (100) | 96.6 ±0.58 1.1× (100) | 97.1 ±0.24 1.1× (100) |
|  | mean, unsteady in the key | small | 100.0 ±30 2.8× (100) | 98.5 ±3.1 1.3× (100) | 97.8 ±1.0 1.2× (100) | 98.5 ±0.44 1.2× (100) |
| A hot key that is a fifth of its group, and varies far more than the rest | mean | large | 96.9 ±0.48 1.1× (100) | 95.3 ±0.11 1.0× (100) | 95.3 ±0.11 1.0× (100) | 95.3 ±0.015 1.0× (100) |
| A hot key that varies far more than the rest of its group, but less than its table does | mean | large | 100.0 ±1.1 2.7× (100) | 98.5 ±0.12 1.2× (100) | 98.1 ±0.076 1.2× (100) | 98.4 ±0.017 1.2× (100) |
|  | margin | large | 99.5 ±6.3 1.4× (100) | 96.3 ±1.1 1.1× (100) | 96.2 ±0.73 1.1× (100) | 96.2 ±0.16 1.1× (100) |
|  | share | large | 95.4 ±0.93 1.0× (100) | 96.1 ±0.22 1.0× (100) | 96.0 ±0.14 1.0× (100) | 96.0 ±0.030 1.0× (100) |
|  | total per row | large | 98.2 ±1.5 1.2× (100) | 96.9 ±0.24 1.1× (100) | 96.0 ±0.15 1.1× (100) | 96.2 ±0.033 1.1× (100) |
| A steady hot key that is unlike the rest of its group, under a filter | mean | large | 96.5 ±1.8 1.1× (100) | 96.2 ±0.42 1.1× (100) | 96.2 ±0.42 1.1× (100) | 96.7 ±0.059 1.1× (100) |
| Percentiles of groups that are mostly one hot key | median | large | 97.8 ±24 1.2× (100) | 96.8 ±5.3 1.1× (100) | 97.5 ±1.3 1.2× (100) | 98.3 ±0.85 1.3× (100) |
|  | median | small | 99.2 ±50 1.5× (100) | 96.7 ±9.2 1.1× (100) | 97.5 ±2.1 1.1× (100) | 98.1 ±1.3 1.2× (100) |
|  | 90th | large | 98.2 ±26 1.3× (50) | 97.1 ±6.4 1.1× (100) | 97.6 ±1.6 1.2× (100) | 98.4 ±1.1 1.3× (100) |
|  | 90th | small | too few (0.0) | 97.6 ±11 1.2× (100) | 97.3 ±2.4 1.1× (100) | 98.2 ±1.6 1.2× (100) |
|  | 20th, fixed for the key | large | 99.4 ±20 1.0× (99) | 98.8 ±3.3 1.0× (100) | 99.2 ±0.12 1.0× (100) | 99.4 ±0.12 1.0× (100) |
|  | 20th, fixed for the key | small | 99.4 ±31 1.0× (48) | 98.6 ±10 1.0× (100) | 98.4 ±2.5 1.0× (100) | 98.6 ±1.6 1.0× (100) |
|  | 80th, unsteady in the key | large | 98.4 ±12 1.3× (98) | 97.4 ±2.8 1.1× (100) | 98.3 ±0.73 1.2× (100) | 99.0 ±0.50 1.4× (100) |
|  | 80th, unsteady in the key | small | 99.1 ±22 1.3× (19) | 97.4 ±4.8 1.2× (100) | 97.6 ±1.2 1.2× (100) | 98.6 ±0.74 1.3× (100) |
| Rare events | count | large | 100.0 ±255 1.6× (100) | 96.3 ±48 1.1× (100) | 97.0 ±15 1.1× (100) | 97.9 ±6.9 1.2× (100) |
|  | rate | large | 100.0 ±165 1.5× (100) | 95.6 ±33 1.1× (100) | 96.4 ±10.0 1.1× (100) | 97.5 ±4.7 1.1× (100) |
|  | share | large | 100.0 ±209 1.8× (90) | 97.5 ±36 1.1× (100) | 96.9 ±11 1.1× (100) | 98.4 ±5.2 1.2× (100) |
|  | excess | large | 100.0 ±181 2.2× (100) | 98.3 ±27 1.3× (100) | 98.0 ±7.6 1.2× (100) | 98.2 ±3.9 1.2× (100) |
|  | with a penalty | large | 96.3 ±0.84 1.1× (100) | 96.6 ±0.19 1.1× (100) | 96.6 ±0.057 1.1× (100) | 95.6 ±0.027 1.0× (100) |
| Errors that all the rows of a key share | mean | large | 99.5 ±22 1.6× (100) | 97.0 ±4.0 1.1× (100) | 96.6 ±1.5 1.1× (100) | 97.6 ±0.59 1.1× (100) |
|  | mean | small | 100.0 ±46 1.5× (100) | 98.3 ±7.4 1.2× (100) | 97.6 ±2.5 1.2× (100) | 98.7 ±1.1 1.3× (100) |
| Means near zero | mean | large | 99.8 ±577 1.8× (100) | 97.2 ±322 1.1× (100) | 97.3 ±99 1.1× (100) | 97.3 ±99 1.1× (100) |
|  | mean | small | 100.0 ±922 2.9× (100) | 98.7 ±376 1.3× (100) | 98.5 ±189 1.3× (100) | 98.5 ±189 1.3× (100) |
|  | as a divisor | large | none | too few (0.0) | too few (0.0) | too few (0.0) |
|  | as a divisor | small | none | none | none | none |
| Rare groups | count | large | 100.0 ±165 1.6× (100) | 97.1 ±44 1.1× (100) | 96.8 ±15 1.1× (100) | 97.4 ±6.0 1.1× (100) |
|  | count | small | 100.0 ±255 1.5× (100) | 97.4 ±49 1.2× (100) | 96.7 ±17 1.1× (100) | 97.4 ±6.6 1.1× (100) |
|  | mean | large | 100.0 ±3655 1.6× (100) | 100.0 ±154 3.4× (100) | 100.0 ±52 3.3× (100) | 100.0 ±29 4.7× (100) |
|  | mean | small | 100.0 ±3830 1.5× (100) | 100.0 ±171 3.2× (100) | 100.0 ±59 3.3× (100) | 100.0 ±33 4.8× (100) |
| A filter that keeps 1 in 1,000 | count | large | 100.0 ±165 1.7× (100) | 96.7 ±36 1.1× (100) | 96.3 ±12 1.1× (100) | 96.5 ±4.9 1.1× (100) |
|  | total | large | 100.0 ±1370 1.4× (100) | 100.0 ±110 2.5× (100) | 99.9 ±33 2.2× (100) | 100.0 ±15 2.3× (100) |
|  | Pareto mean | large | 100.0 ±90555 1.5× (100) | 100.0 ±212 3.1× (100) | 100.0 ±72 6.7× (100) | 100.0 ±52 12.5× (100) |
| A filter that keeps 1 in 30 | count | large | 99.6 ±165 1.5× (100) | 97.1 ±39 1.1× (100) | 96.5 ±14 1.1× (100) | 97.2 ±5.6 1.1× (100) |
|  | count | small | 100.0 ±255 1.3× (100) | 97.5 ±70 1.2× (100) | 97.1 ±24 1.1× (100) | 98.2 ±9.9 1.2× (100) |
|  | mean | large | 100.0 ±2630 1.7× (100) | 100.0 ±131 2.9× (100) | 99.9 ±47 2.4× (100) | 100.0 ±27 3.3× (100) |
|  | mean | small | 100.0 ±4572 1.5× (100) | 100.0 ±303 2.7× (100) | 100.0 ±112 4.8× (100) | 100.0 ±70 7.3× (100) |
| An empty result | count | large | none | none | none | none |
|  | total | large | none | none | none | none |
| A file sorted by time | total | large | 99.4 ±54 1.5× (100) | 96.7 ±8.7 1.1× (100) | 96.3 ±2.5 1.1× (100) | 96.8 ±1.2 1.1× (100) |
|  | total | small | 100.0 ±113 2.2× (100) | 97.7 ±15 1.2× (100) | 97.1 ±4.2 1.1× (100) | 97.7 ±2.2 1.2× (100) |
|  | mean | large | 99.8 ±41 1.9× (100) | 97.4 ±5.1 1.1× (100) | 96.9 ±1.4 1.1× (100) | 97.8 ±0.72 1.2× (100) |
|  | mean | small | 100.0 ±101 3.2× (100) | 99.0 ±9.8 1.3× (100) | 98.1 ±2.5 1.2× (100) | 99.1 ±1.4 1.4× (100) |
| A file sorted by group, with no shard key | total | large | 100.0 ±65 2.2× (100) | 98.0 ±8.0 1.2× (100) | 97.1 ±2.3 1.1× (100) | 98.1 ±1.2 1.2× (100) |
|  | total | small | 99.8 ±76 1.6× (100) | 96.8 ±12 1.1× (100) | 96.2 ±3.6 1.1× (100) | 96.8 ±1.7 1.1× (100) |
|  | mean | large | 100.0 ±56 3.8× (100) | 99.5 ±4.8 1.5× (100) | 98.7 ±1.2 1.3× (100) | 99.5 ±0.68 1.5× (100) |
|  | mean | small | 100.0 ±52 2.3× (100) | 98.0 ±6.1 1.2× (100) | 97.1 ±1.6 1.1× (100) | 98.0 ±0.83 1.2× (100) |
| Sharded by the group | total | large | 100.0 ±350 6.3× (100) | 100.0 ±38 8.1× (100) | 100.0 ±9.4 5.5× (100) | 100.0 ±5.3 8.0× (100) |
|  | total | small | 100.0 ±1127 3.8× (100) | 100.0 ±62 8.1× (100) | 100.0 ±16 5.3× (100) | 100.0 ±8.9 7.9× (100) |
|  | mean | large | 100.0 ±342 6.2× (100) | 100.0 ±37 7.9× (100) | 100.0 ±9.2 5.4× (100) | 100.0 ±5.2 7.9× (100) |
|  | mean | small | 100.0 ±692 4.2× (100) | 100.0 ±60 7.7× (100) | 100.0 ±15 5.2× (100) | 100.0 ±8.6 7.7× (100) |
| Sharded by a Zipf key | total | large | 98.0 ±15 1.2× (100) | 96.4 ±3.0 1.1× (100) | 96.0 ±0.87 1.0× (100) | 96.6 ±0.42 1.1× (100) |
|  | mean | large | 98.4 ±12 1.2× (100) | 96.3 ±2.4 1.1× (100) | 96.6 ±0.69 1.1× (100) | 96.7 ±0.34 1.1× (100) |
| Drift, into ever smaller loads | total | large | 100.0 ±280 2.0× (100) | 99.7 ±34 1.7× (100) | 99.2 ±9.9 1.4× (100) | 99.7 ±4.9 1.7× (100) |
|  | total | small | 100.0 ±1027 1.3× (100) | 100.0 ±97 2.1× (100) | 100.0 ±28 2.0× (100) | 100.0 ±12 1.5× (100) |
|  | mean | large | 100.0 ±280 2.0× (100) | 99.7 ±34 1.7× (100) | 99.3 ±9.7 1.4× (100) | 99.8 ±4.8 1.7× (100) |
|  | mean | small | 100.0 ±519 1.3× (100) | 100.0 ±119 2.9× (100) | 100.0 ±33 2.5× (100) | 100.0 ±17 3.5× (100) |
| A key that grows hot over 20 loads | count | large | 97.4 ±42 1.1× (100) | 96.2 ±8.9 1.1× (100) | 95.9 ±2.6 1.0× (100) | 96.0 ±1.3 1.1× (100) |
|  | count | small | 98.8 ±82 1.3× (100) | 96.1 ±15 1.1× (100) | 96.2 ±4.5 1.1× (100) | 96.3 ±2.2 1.1× (100) |
|  | mean | large | 100.0 ±93 4.6× (100) | 99.7 ±6.8 1.8× (100) | 99.5 ±1.6 1.5× (100) | 99.8 ±0.94 1.8× (100) |
|  | mean | small | 100.0 ±181 5.0× (100) | 100.0 ±18 3.0× (100) | 100.0 ±3.8 2.2× (100) | 100.0 ±2.5 3.0× (100) |
| Keys with 3 rows in each of 16 large loads that ran at once | count | large | 99.8 ±69 1.7× (100) | 99.6 ±14 1.5× (100) | 98.0 ±4.1 1.2× (100) | 96.6 ±1.4 1.1× (100) |
|  | count | small | 99.8 ±69 1.8× (100) | 99.6 ±14 1.5× (100) | 97.9 ±4.1 1.2× (100) | 96.7 ±1.4 1.1× (100) |
|  | mean | large | 100.0 ±58 2.5× (100) | 99.7 ±8.1 1.5× (100) | 98.1 ±2.4 1.2× (100) | 97.3 ±0.83 1.1× (100) |
|  | mean | small | 100.0 ±57 2.5× (100) | 99.7 ±8.1 1.5× (100) | 98.1 ±2.4 1.2× (100) | 96.8 ±0.83 1.1× (100) |
| Keys with 1 row in each of 30 large loads that ran at once | count | large | 100.0 ±151 2.1× (100) | 99.2 ±29 1.4× (100) | 96.5 ±8.3 1.1× (100) | 96.4 ±3.2 1.1× (100) |
|  | count | small | 100.0 ±151 2.1× (100) | 99.2 ±29 1.4× (100) | 96.2 ±8.3 1.1× (100) | 96.4 ±3.2 1.1× (100) |
|  | mean | large | 100.0 ±97 2.6× (100) | 99.8 ±19 1.6× (100) | 97.2 ±5.0 1.1× (100) | 97.8 ±2.0 1.2× (100) |
|  | mean | small | 100.0 ±97 2.6× (100) | 99.7 ±19 1.6× (100) | 96.9 ±5.0 1.1× (100) | 97.8 ±2.0 1.2× (100) |
| Every key in each of 8 large loads that ran at once, and a few at the very end of a range | mean | large | 100.0 ±43784 1.4× (100) | 100.0 ±339 3.0× (100) | 100.0 ±78 4.6× (100) | 100.0 ±48 6.0× (100) |
|  | mean | small | 100.0 ±43771 1.4× (100) | 100.0 ±339 3.0× (100) | 100.0 ±78 4.6× (100) | 100.0 ±48 5.9× (100) |
| Hot NULL keys | total | large | 100.0 ±158 3.7× (100) | 99.7 ±16 1.7× (100) | 99.3 ±4.7 1.4× (100) | 99.7 ±2.3 1.7× (100) |
|  | total | small | 100.0 ±350 2.9× (100) | 100.0 ±40 2.8× (100) | 100.0 ±11 2.1× (100) | 100.0 ±5.9 2.9× (100) |
|  | mean of partners | large | 100.0 ±162 4.9× (100) | 99.9 ±16 2.3× (100) | 99.8 ±4.2 1.8× (100) | 99.9 ±2.3 2.3× (100) |
|  | mean of partners | small | 100.0 ±453 3.6× (100) | 100.0 ±42 4.4× (100) | 100.0 ±11 3.1× (100) | 100.0 ±6.1 4.5× (100) |
| LIMIT 10 of 400 equal groups | mean | large | 100.0 ±76 3.6× (100) | 100.0 ±17 2.8× (100) | 100.0 ±4.6 2.0× (100) | 100.0 ±2.2 2.8× (100) |
| LIMIT 3 of 200 large equal groups | mean | large | 100.0 ±24 2.9× (100) | 99.7 ±2.6 1.3× (100) | 99.2 ±0.89 1.3× (100) | 99.4 ±0.33 1.4× (100) |
| HAVING near the top of 200 large equal groups | mean | large | 100.0 ±23 3.8× (100) | 99.8 ±2.7 1.5× (100) | 99.2 ±0.95 1.2× (100) | too few (100.0) |
|  | mean | small | 100.0 ±23 3.8× (100) | 99.6 ±2.8 1.5× (100) | none | none |
| LIMIT 1, the lowest of 400 skewed totals | total | large | 100.0 ±49054 26.2× (100) | 100.0 ±192 3.7× (100) | 100.0 ±41 2.7× (100) | 100.0 ±20 4.2× (100) |
|  | count | large | 100.0 ±686 2.5× (100) | 99.4 ±49 1.2× (100) | 99.7 ±12 1.5× (100) | 99.8 ±5.7 1.7× (100) |
| LIMIT 10 of unequal groups | total | large | 98.3 ±22 1.2× (100) | 96.5 ±4.9 1.1× (100) | 96.1 ±1.8 1.0× (100) | 96.1 ±0.70 1.1× (100) |
| HAVING that few of 400 equal groups pass | mean | large | 100.0 ±88 7.7× (100) | 100.0 ±15 3.1× (100) | 100.0 ±3.7 2.2× (100) | 100.0 ±2.3 3.1× (100) |
|  | mean | small | 100.0 ±88 7.7× (100) | 100.0 ±16 3.2× (100) | 100.0 ±4.7 2.2× (100) | none |
| HAVING that none passes in the end | count | large | 100.0 ±167 1.8× (100) | 100.0 ±38 1.5× (100) | none | none |
|  | count | small | 100.0 ±167 1.8× (100) | 100.0 ±38 1.4× (100) | none | none |
| max_rows shows 40 of 400 equal groups | count | large | 100.0 ±137 1.9× (100) | 99.7 ±38 1.6× (100) | 99.2 ±11 1.5× (100) | 98.5 ±3.9 1.4× (100) |
|  | count | small | 100.0 ±137 1.8× (100) | 99.5 ±39 1.5× (100) | 99.2 ±11 1.4× (100) | 99.1 ±5.3 1.5× (100) |
|  | mean | large | 100.0 ±91 5.8× (100) | 99.8 ±5.4 1.6× (100) | 99.1 ±1.4 1.3× (100) | 99.8 ±0.81 1.6× (100) |
|  | mean | small | 100.0 ±92 5.9× (100) | 99.8 ±5.5 1.6× (100) | 99.3 ±1.4 1.4× (100) | 99.9 ±0.83 1.7× (100) |
| max_rows shows 40 of 200 large equal groups | total | large | 99.8 ±70 1.9× (100) | 99.1 ±14 1.4× (100) | 99.0 ±4.2 1.4× (100) | 99.1 ±2.1 1.4× (100) |
|  | total | small | 99.9 ±70 1.9× (100) | 99.1 ±14 1.5× (100) | 98.9 ±4.2 1.4× (100) | 98.9 ±2.1 1.4× (100) |
| A ratio that is nearly constant | share of rows | large | 100.0 ±3.4 1.2× (100) | 99.6 ±0.32 1.5× (100) | 98.6 ±0.14 1.3× (100) | 99.4 ±0.067 1.7× (100) |
|  | share of rows | small | 100.0 ±8.9 34.6× (100) | 100.0 ±0.66 1.5× (100) | 99.9 ±0.26 1.8× (100) | 100.0 ±0.16 2.5× (100) |
|  | share of value | large | 100.0 ±36 43.9× (5) | 100.0 ±7.6 11.1× (100) | 100.0 ±1.9 8.1× (100) | 100.0 ±1.1 11.8× (100) |
|  | share of value | small | none | 100.0 ±66 87.6× (81) | 100.0 ±5.3 20.1× (100) | 100.0 ±3.0 32.9× (100) |
| Percentiles | median | large | 98.2 ±62 1.3× (100) | 96.6 ±12 1.1× (100) | 97.3 ±2.8 1.1× (100) | 97.6 ±1.9 1.1× (100) |
|  | median | small | 98.9 ±101 1.4× (98) | 96.7 ±16 1.1× (100) | 97.1 ±3.4 1.1× (100) | 97.4 ±2.2 1.2× (100) |
|  | 99th | large | none | 98.8 ±55 1.4× (23) | 98.9 ±9.4 1.2× (100) | 99.5 ±6.5 1.3× (100) |
|  | 99th | small | none | none | 99.6 ±14 1.4× (100) | 99.8 ±10 1.5× (100) |
|  | median of ties | large | 100.0 ±34 1.0× (100) | 100.0 ±17 1.0× (100) | 100.0 ±0.13 1.0× (100) | 100.0 ±0.13 1.0× (100) |
|  | median of ties | small | 100.0 ±50 1.0× (99) | 100.0 ±34 1.0× (100) | 100.0 ±0.13 1.0× (100) | 100.0 ±0.13 1.0× (100) |
| Variances | normal | large | none | 100.0 ±16 2.6× (28) | 100.0 ±8.7 2.9× (100) | 100.0 ±6.1 3.7× (100) |
|  | normal | small | none | none | 100.0 ±20 5.5× (79) | 100.0 ±16 7.8× (100) |
|  | lognormal deviation | large | none | 99.7 ±17 1.8× (24) | 99.4 ±5.1 1.5× (100) | 99.8 ±3.2 1.8× (100) |
|  | lognormal deviation | small | none | none | 100.0 ±21 3.7× (72) | 100.0 ±14 3.4× (98) |
|  | Pareto | large | none | 99.0 ±18 1.3× (20) | 99.5 ±9.7 1.6× (100) | 99.9 ±6.3 1.9× (100) |
|  | Pareto | small | none | none | 100.0 ±14 2.4× (32) | 100.0 ±20 3.5× (74) |
| COUNT(DISTINCT) of the shard key | keys | large | 97.1 ±43 1.1× (100) | 96.3 ±9.4 1.1× (100) | 96.2 ±2.8 1.1× (100) | 96.3 ±1.3 1.1× (100) |
|  | keys | small | 98.7 ±82 1.3× (100) | 96.3 ±16 1.1× (100) | 96.1 ±4.6 1.1× (100) | 96.5 ±2.2 1.1× (100) |
|  | total per key | large | 100.0 ±73 6.1× (17) | 99.9 ±7.8 2.0× (100) | 99.7 ±1.7 1.7× (100) | 99.9 ±1.1 2.1× (100) |
|  | total per key | small | none | 100.0 ±35 5.1× (100) | 100.0 ±4.5 2.6× (100) | 100.0 ±3.0 3.6× (100) |
| Focus on the busiest of Zipf groups | mean | large | 98.9 ±4.4 1.3× (100) | 96.6 ±0.78 1.1× (100) | 96.3 ±0.51 1.1× (100) | 96.5 ±0.11 1.1× (100) |
|  | mean | small | 99.9 ±9.8 1.8× (100) | 97.4 ±1.4 1.1× (100) | 97.1 ±0.89 1.1× (100) | 97.2 ±0.20 1.1× (100) |
| Aligned join, partners in different loads | total | large | 100.0 ±1311 6.5× (100) | 100.0 ±97 2.2× (100) | 99.8 ±21 1.7× (100) | 100.0 ±13 2.2× (100) |
|  | total | small | 100.0 ±3927 13.5× (100) | 100.0 ±256 4.0× (100) | 100.0 ±55 2.9× (100) | 100.0 ±38 4.0× (100) |
|  | mean | large | 100.0 ±1274 6.6× (100) | 99.9 ±94 2.2× (100) | 99.8 ±20 1.8× (100) | 100.0 ±13 2.2× (100) |
|  | mean | small | 100.0 ±4922 10.4× (100) | 100.0 ±249 4.1× (100) | 100.0 ±53 2.9× (100) | 100.0 ±37 4.1× (100) |
| Cached lookup | total | large | 99.9 ±98 2.1× (100) | 98.0 ±11 1.2× (100) | 97.0 ±3.1 1.1× (100) | 97.9 ±1.6 1.2× (100) |
|  | total | small | 100.0 ±180 2.6× (100) | 99.5 ±23 1.4× (100) | 98.5 ±5.7 1.3× (100) | 99.4 ±3.2 1.4× (100) |
|  | mean | large | 97.9 ±0.88 1.2× (100) | 95.9 ±0.18 1.0× (100) | 96.1 ±0.053 1.1× (100) | 96.2 ±0.026 1.1× (100) |
|  | mean | small | 99.5 ±1.8 1.5× (100) | 96.5 ±0.30 1.1× (100) | 96.5 ±0.088 1.1× (100) | 96.6 ±0.043 1.1× (100) |
| A lookup's filter, measured and carried to the sampled table | total | large | 99.9 ±72 1.9× (100) | 97.3 ±9.4 1.1× (100) | 96.7 ±3.3 1.1× (100) | 97.8 ±1.3 1.2× (100) |
|  | mean | large | 97.2 ±20 1.1× (100) | 96.5 ±4.5 1.1× (100) | 96.0 ±1.7 1.1× (100) | 96.3 ±0.65 1.1× (100) |
| An extreme value in a lookup | total | large | 96.2 ±0.15 1.1× (100) | 96.1 ±0.034 1.1× (100) | 96.1 ±0.013 1.0× (100) | 96.4 ±0.0049 1.1× (100) |
|  | mean | large | 96.6 ±7.7 1.1× (100) | 96.3 ±1.8 1.1× (100) | 96.0 ±0.67 1.0× (100) | 96.2 ±0.26 1.1× (100) |
| An extreme value in a lookup, met more often | total | large | 97.1 ±0.0010 1.1× (100) | 96.7 ±0.0002 1.1× (100) | 96.7 ±0.0002 1.1× (100) | 95.5 ±0.0000 1.0× (100) |
| An extreme partner of 40 extreme rows and 4 ordinary ones | margin | large | 96.9 ±2.8 1.1× (100) | 96.9 ±0.58 1.1× (100) | 96.9 ±0.58 1.1× (100) | 96.0 ±0.082 1.1× (100) |
| An extreme partner whose 4 ordinary rows are in only one of 100 groups | margin | large | 100.0 ±84 2.1× (100) | 100.0 ±18 1.8× (100) | 100.0 ±5.1 1.9× (100) | 100.0 ±2.5 1.8× (100) |
| Pareto values in a lookup | mean | large | 100.0 ±155 2.0× (100) | 98.9 ±20 1.4× (100) | 98.7 ±5.4 1.3× (100) | 99.5 ±2.6 1.5× (100) |
|  | mean | small | 100.0 ±413 1.6× (100) | 100.0 ±41 2.0× (100) | 99.9 ±11 1.8× (100) | 100.0 ±5.5 2.4× (100) |
| A huge fan-out in a lookup | count | large | 96.5 ±0.23 1.1× (100) | 97.1 ±0.020 1.1× (100) | 97.1 ±0.020 1.1× (100) | 96.1 ±0.0028 1.1× (100) |
|  | mean | large | 96.4 ±0.87 1.1× (100) | 95.8 ±0.20 1.0× (100) | 95.8 ±0.20 1.0× (100) | 95.1 ±0.028 1.0× (100) |
| A costly default for rare rows with no partner | mean | large | 100.0 ±341 1.3× (100) | 98.3 ±36 1.5× (100) | 98.9 ±11 1.3× (100) | 99.3 ±6.1 1.5× (100) |
| A busy key with a modest fan-out, beside many NULL keys | count | large | 99.0 ±35 1.3× (100) | 96.3 ±5.4 1.1× (100) | 96.3 ±1.6 1.1× (100) | 96.4 ±0.76 1.1× (100) |
|  | count | small | 99.9 ±84 2.0× (100) | 96.9 ±9.1 1.1× (100) | 96.7 ±2.6 1.1× (100) | 97.0 ±1.3 1.1× (100) |
|  | total | large | 99.6 ±52 1.6× (100) | 97.0 ±6.5 1.1× (100) | 96.5 ±1.9 1.1× (100) | 97.3 ±0.93 1.1× (100) |
|  | total | small | 100.0 ±109 2.6× (100) | 98.3 ±12 1.2× (100) | 97.7 ±3.2 1.2× (100) | 98.5 ±1.7 1.2× (100) |
| An extreme value in a lookup that no row joins | mean | large | 98.7 ±0.93 1.3× (100) | 96.4 ±0.18 1.1× (100) | 96.4 ±0.18 1.1× (100) | 96.5 ±0.025 1.1× (100) |
|  | mean | small | 99.9 ±2.0 1.7× (100) | 97.1 ±0.30 1.1× (100) | 97.1 ±0.30 1.1× (100) | 96.8 ±0.043 1.1× (100) |
| Sought lookup with one huge fee | mean | large | 96.8 ±0.32 1.1× (100) | 94.9 ±0.042 1.0× (100) | 94.9 ±0.042 1.0× (100) | 95.9 ±0.0056 1.0× (100) |
| Sought lookup with one key of 300 rows | count | large | 96.4 ±17 1.1× (100) | 96.1 ±3.9 1.1× (100) | 95.9 ±1.5 1.0× (100) | 95.9 ±0.56 1.0× (100) |
|  | count | small | 96.4 ±29 1.1× (100) | 96.0 ±6.4 1.0× (100) | 96.2 ±2.4 1.1× (100) | 96.2 ±0.91 1.1× (100) |
|  | total | large | 96.9 ±18 1.1× (100) | 96.1 ±4.0 1.1× (100) | 95.9 ±1.5 1.0× (100) | 96.0 ±0.57 1.0× (100) |
|  | total | small | 97.9 ±32 1.2× (100) | 96.1 ±6.6 1.0× (100) | 96.2 ±2.5 1.1× (100) | 96.3 ±0.94 1.1× (100) |
| Rows at the very end of a range that alone have 9 partners | mean | large | 100.0 ±374 1.6× (100) | 100.0 ±28 1.9× (100) | 99.8 ±8.3 1.5× (100) | 100.0 ±4.1 1.9× (100) |
|  | mean | small | 100.0 ±374 1.6× (100) | 100.0 ±28 1.9× (100) | 99.7 ±8.3 1.5× (100) | 100.0 ±4.1 1.9× (100) |
| Rows at the very end of a range that alone have 9 partners, which are sought | mean | large | 100.0 ±375 1.6× (100) | 100.0 ±28 1.9× (100) | 99.8 ±6.6 1.5× (100) | 100.0 ±4.1 1.9× (100) |
|  | mean | small | 100.0 ±375 1.6× (100) | 100.0 ±29 1.9× (100) | 99.8 ±6.6 1.5× (100) | 100.0 ±4.1 1.9× (100) |
| Gathered lookup | total | large | 100.0 ±637 3.3× (100) | 100.0 ±77 5.2× (100) | 100.0 ±20 3.6× (100) | 100.0 ±11 5.1× (100) |
|  | total | small | 100.0 ±1771 2.4× (100) | 100.0 ±146 6.3× (100) | 100.0 ±50 7.0× (100) | 100.0 ±21 5.9× (100) |
|  | mean | large | 100.0 ±77 7.3× (100) | 100.0 ±5.2 2.3× (100) | 99.8 ±1.4 1.8× (100) | 100.0 ±0.75 2.3× (100) |
|  | mean | small | 100.0 ±150 8.7× (100) | 100.0 ±14 4.3× (100) | 100.0 ±3.5 3.0× (100) | 100.0 ±1.9 4.3× (100) |
| Gathered lookup with a huge fan-out | count | large | 97.2 ±4.1 1.1× (100) | 95.9 ±0.90 1.0× (100) | 95.9 ±0.90 1.0× (100) | 96.0 ±0.13 1.0× (100) |
|  | mean | large | 100.0 ±2.0 2.0× (100) | 97.5 ±0.26 1.1× (100) | 97.5 ±0.26 1.1× (100) | 97.7 ±0.037 1.2× (100) |
| Partitioned lookup with one huge fee | mean | large | 97.6 ±0.32 1.2× (100) | 97.3 ±0.042 1.1× (100) | 97.3 ±0.042 1.1× (100) | 97.0 ±0.0056 1.1× (100) |
| Partitioned lookup with one key of 300 rows | count | large | 96.4 ±17 1.1× (100) | 96.1 ±3.9 1.0× (100) | 96.0 ±1.1 1.0× (100) | 96.2 ±0.56 1.1× (100) |
|  | count | small | 96.3 ±29 1.1× (100) | 96.0 ±6.4 1.0× (100) | 95.8 ±1.9 1.0× (100) | 96.4 ±0.92 1.1× (100) |
|  | total | large | 96.8 ±18 1.1× (100) | 96.0 ±4.0 1.0× (100) | 96.1 ±1.2 1.1× (100) | 96.3 ±0.57 1.1× (100) |
|  | total | small | 97.7 ±32 1.2× (100) | 95.9 ±6.6 1.0× (100) | 96.0 ±1.9 1.0× (100) | 96.3 ±0.94 1.1× (100) |
| Partitioned lookup with a huge fan-out | count | large | 97.9 ±4.3 1.2× (100) | 95.8 ±0.91 1.0× (100) | 95.8 ±0.91 1.0× (100) | 96.4 ±0.13 1.1× (100) |
|  | mean | large | 100.0 ±2.5 2.6× (100) | 98.6 ±0.28 1.3× (100) | 98.6 ±0.28 1.3× (100) | 98.1 ±0.040 1.2× (100) |
| Two partitioned lookups in a chain, with an extreme value in the far one | total | large | 98.8 ±0.17 1.2× (100) | 96.5 ±0.034 1.1× (100) | 96.5 ±0.034 1.1× (100) | 96.5 ±0.0048 1.1× (100) |
| Shuffled join, many to many | count | large | 100.0 ±17 1.8× (100) | 96.9 ±2.0 1.1× (100) | 96.5 ±0.30 1.1× (100) | 96.9 ±0.28 1.1× (100) |
|  | mean near zero | large | 100.0 ±5958 15.1× (100) | 100.0 ±1763 4.6× (100) | 100.0 ±687 3.6× (100) | 100.0 ±770 4.5× (100) |
|  | Pareto total | large | 100.0 ±2215 6.7× (100) | 100.0 ±166 36.0× (100) | 100.0 ±27 49.4× (100) | 100.0 ±27 54.2× (100) |
| Shuffled join, sparse | count | large | 100.0 ±1367 1.0× (100) | 100.0 ±171 2.8× (100) | 99.8 ±12 1.7× (100) | 99.2 ±2.7 1.4× (100) |
|  | count | small | none | 100.0 ±387 2.2× (100) | 100.0 ±29 2.7× (100) | 100.0 ±6.1 1.9× (100) |
|  | mean | large | 100.0 ±651227 1.4× (100) | 100.0 ±208938 2.0× (100) | 100.0 ±3469 9.3× (100) | 100.0 ±696 40.4× (100) |
|  | mean | small | none | 100.0 ±317034 1.5× (100) | 100.0 ±9687 5.2× (100) | 100.0 ±1936 25.7× (100) |
| Shuffled join, sparse with 400 hot keys | count | large | 100.0 ±920 1.7× (100) | 100.0 ±34 1.9× (100) | 98.7 ±6.5 1.3× (100) | 96.6 ±0.29 1.0× (100) |
|  | mean | large | 100.0 ±404266 1.5× (100) | 100.0 ±9512 4.9× (100) | 100.0 ±1341 24.3× (100) | 100.0 ±32 48.1× (100) |
| Shuffled join, sparse with Zipf keys | count | large | 100.0 ±4884 1.6× (100) | 100.0 ±357 7.0× (100) | 100.0 ±90 18.6× (100) | 95.3 ±0.31 1.0× (100) |
|  | mean | large | 100.0 ±363403 1.4× (100) | 100.0 ±202749 5.7× (100) | 100.0 ±108622 29.0× (100) | 100.0 ±35 48.2× (100) |
| Shuffled join, sparse with wide rows that wait behind key filters | count | large | 100.0 ±955 1.7× (100) | 99.9 ±34 1.8× (100) | 98.8 ±6.6 1.4× (100) | 96.4 ±0.30 1.1× (100) |
|  | mean | large | 100.0 ±2751 1.7× (100) | 100.0 ±611 11.2× (100) | 100.0 ±129 46.1× (100) | 100.0 ±2.0 6.7× (100) |
| Shuffled join, groups that are mostly one hot key | count | large | 100.0 ±578 1.9× (100) | 99.4 ±17 1.5× (100) | 98.0 ±2.9 1.2× (100) | 98.4 ±1.5 1.3× (100) |
|  | count | small | 100.0 ±1797 1.5× (100) | 100.0 ±36 2.4× (100) | 99.7 ±4.9 1.6× (100) | 100.0 ±2.8 1.9× (100) |
|  | mean | large | 100.0 ±46879 1.6× (100) | 100.0 ±1686 8.7× (100) | 100.0 ±237 33.5× (100) | 100.0 ±173 59.6× (100) |
|  | mean | small | 100.0 ±59745 1.4× (100) | 100.0 ±4484 5.9× (100) | 100.0 ±547 27.9× (100) | 100.0 ±379 60.6× (100) |
|  | mean, unsteady in the key | large | 100.0 ±136 4.9× (100) | 100.0 ±19 6.1× (100) | 100.0 ±2.2 3.3× (100) | 100.0 ±1.4 4.3× (100) |
|  | mean, unsteady in the key | small | 100.0 ±136 3.8× (100) | 100.0 ±52 13.1× (100) | 100.0 ±5.9 6.8× (100) | 100.0 ±3.8 9.3× (100) |
| Shuffled join, one key hot on both sides | Pareto mean | large | 100.0 ±4616 1.8× (100) | 100.0 ±114 5.1× (100) | 100.0 ±32 12.2× (100) | 100.0 ±6.1 5.5× (100) |
| Shuffled join, a hub among right rows that are deferred | count | large | 100.0 ±1430 1.3× (100) | 100.0 ±107 2.0× (100) | 99.2 ±33 1.5× (100) | 99.7 ±15 1.7× (100) |
|  | total | large | 100.0 ±23972 1.3× (100) | 100.0 ±776 2.2× (100) | 100.0 ±185 2.5× (100) | 100.0 ±112 1.7× (100) |
| Shuffled join, outliers in short shard keys that share a join key with few partners | total | large | 100.0 ±1476887 1.1× (100) | 100.0 ±1108 1.3× (100) | 100.0 ±143 1.2× (100) | 100.0 ±0.049 12.6× (100) |
| Shuffled join, extremes that only an expression makes | quotient | large | 100.0 ±4786 2.7× (100) | 100.0 ±272 9.9× (100) | 100.0 ±73 24.8× (100) | 100.0 ±62 32.2× (100) |
|  | EXP | large | 100.0 ±7347 3.3× (100) | 100.0 ±398 19.3× (100) | 100.0 ±107 75.9× (100) | 100.0 ±97 >99× (100) |
|  | product | large | 100.0 ±651133 >99× (100) | 100.0 ±5701 2.5× (100) | 100.0 ±970 4.8× (100) | 100.0 ±770 3.7× (100) |
|  | rare CASE | large | 100.0 ±121736 >99× (100) | 100.0 ±5193 4.9× (100) | 100.0 ±888 22.0× (100) | 100.0 ±750 42.9× (100) |
| Shuffled join, values that are huge only for small groups | mean | large | 100.0 ±82 2.4× (100) | 100.0 ±14 3.3× (100) | 99.7 ±0.86 1.6× (100) | 99.5 ±0.32 1.5× (100) |
|  | mean | small | 100.0 ±77041 >99× (100) | 100.0 ±19676 1.4× (100) | 100.0 ±302 3.9× (100) | 100.0 ±141 11.6× (100) |
| Shuffled join, a hot key that varies far more than the rest of its group | mean | large | 100.0 ±1.6 3.2× (100) | 97.5 ±0.12 1.1× (100) | 97.5 ±0.12 1.1× (100) | 96.1 ±0.017 1.1× (100) |
| Shuffled join, many to many, focused by the analyst | count | large | 100.0 ±368 3.5× (100) | 100.0 ±40 4.1× (100) | 99.8 ±10 2.0× (100) | 99.9 ±4.8 2.1× (100) |
|  | mean | large | 100.0 ±214805 2.6× (100) | 100.0 ±1358 12.6× (100) | 100.0 ±348 34.4× (100) | 100.0 ±218 86.4× (100) |
| Shuffled join, sparse, focused by the analyst | count | large | 100.0 ±3161 1.1× (100) | 100.0 ±202 3.9× (100) | 100.0 ±33 3.2× (100) | 99.0 ±1.7 1.3× (100) |
|  | mean | large | 100.0 ±4732 1.7× (100) | 100.0 ±3195 4.1× (100) | 100.0 ±350 23.5× (100) | 100.0 ±31 24.0× (100) |
| A date plus a number of days | late | large | none | none | none | none |
|  | total | large | none | none | none | none |
|  | yr | large | none | none | none | none |
| A capped division by zero | rare | large | 95.8 ±0.31 1.0× (100) | 96.5 ±0.071 1.1× (100) | 96.5 ±0.071 1.1× (100) | 95.4 ±0.010 1.0× (100) |
|  | often | large | 95.9 ±3.1 1.0× (100) | 95.7 ±0.73 1.0× (100) | 95.7 ±0.73 1.0× (100) | 95.8 ±0.10 1.0× (100) |
|  | total | large | 95.9 ±3.1 1.0× (100) | 95.7 ±0.73 1.0× (100) | 95.7 ±0.73 1.0× (100) | 95.7 ±0.10 1.0× (100) |
| A median of quotients, some 0/0 | median | large | 99.8 ±4.2 1.0× (100) | 100.0 ±1.5 1.6× (100) | 100.0 ±0.73 1.7× (100) | 100.0 ±0.15 1.9× (100) |
| Keys with no partner, grouped by the partner's key | count | large | 96.3 ±1.2 1.1× (100) | 97.3 ±0.072 1.1× (100) | 97.3 ±0.072 1.1× (100) | 95.7 ±0.010 1.0× (100) |
|  | total | large | 96.3 ±1.3 1.1× (100) | 96.8 ±0.13 1.1× (100) | 96.8 ±0.13 1.1× (100) | 96.0 ±0.018 1.0× (100) |
| One restless key among steady ones, cut into blocks | rate | large | 100.0 ±165 1.8× (100) | 97.7 ±43 1.2× (100) | 96.9 ±8.6 1.1× (100) | 98.5 ±2.9 1.2× (100) |
|  | rate | small | 100.0 ±165 1.8× (100) | 97.8 ±42 1.2× (100) | 96.8 ±8.4 1.1× (100) | 98.5 ±2.8 1.2× (100) |
|  | mean | large | 100.0 ±1.3 1.3× (100) | 96.5 ±0.30 1.1× (100) | 96.2 ±0.064 1.1× (100) | 97.5 ±0.020 1.2× (100) |
|  | mean | small | 100.0 ±1.3 1.3× (100) | 96.4 ±0.30 1.1× (100) | 96.1 ±0.064 1.1× (100) | 97.4 ±0.020 1.1× (100) |
| A restless hot key of 250 rows | mean | large | 100.0 ±7.5 2.4× (100) | 96.6 ±0.96 1.1× (100) | 96.5 ±0.60 1.1× (100) | 97.5 ±0.14 1.1× (100) |
|  | mean | small | 100.0 ±7.5 2.4× (100) | 96.5 ±0.96 1.1× (100) | 96.4 ±0.60 1.1× (100) | 97.7 ±0.14 1.2× (100) |
| An outlier in a lookup that has its own fan-out | total | large | 100.0 ±3151 1.3× (100) | 100.0 ±145 2.5× (100) | 100.0 ±40 2.2× (100) | 100.0 ±21 1.8× (100) |
|  | total | small | 100.0 ±3143 1.3× (100) | 100.0 ±145 2.5× (100) | 100.0 ±40 2.2× (100) | 100.0 ±21 1.8× (100) |
|  | mean | large | 100.0 ±33316 1.2× (100) | 100.0 ±869 2.2× (100) | 99.7 ±45 2.2× (100) | 100.0 ±30 3.5× (100) |
|  | mean | small | 100.0 ±33337 1.2× (100) | 100.0 ±871 2.2× (100) | 99.5 ±45 2.1× (100) | 100.0 ±30 3.5× (100) |
| Products of means near zero | product | large | 100.0 ±2205 4.9× (100) | 100.0 ±300 1.8× (100) | 99.0 ±73 1.4× (100) | 97.8 ±23 1.2× (100) |
|  | product | small | 100.0 ±2165 4.8× (100) | 99.9 ±283 1.8× (100) | 98.8 ±70 1.3× (100) | 97.8 ±23 1.2× (100) |
|  | square | large | 100.0 ±1704 3.5× (100) | 99.4 ±307 1.5× (100) | 98.1 ±91 1.2× (100) | 97.2 ±31 1.1× (100) |
|  | square | small | 100.0 ±1697 3.5× (100) | 99.0 ±300 1.5× (100) | 98.1 ±88 1.2× (100) | 97.4 ±29 1.1× (100) |
| Two tables with the same shard key, joined on another column | count | large | 100.0 ±90 2.6× (100) | 99.5 ±3.1 1.5× (100) | 99.5 ±0.74 1.5× (100) | 99.7 ±0.067 1.4× (100) |
| LIMIT under an order that begins with a key | mean | large | 99.9 ±52 1.5× (100) | 99.5 ±20 1.3× (100) | 99.2 ±4.5 1.3× (100) | 99.6 ±1.3 1.5× (100) |
| LIMIT by an estimate after a tie | mean | large | 99.7 ±50 1.4× (100) | 98.7 ±20 1.1× (100) | 98.4 ±4.5 1.2× (100) | 98.7 ±1.2 1.4× (100) |
| LIMIT by a comparison | mean | large | 100.0 ±83 2.8× (100) | 100.0 ±28 1.8× (100) | 100.0 ±5.1 2.1× (100) | 100.0 ±1.5 2.1× (100) |
| HAVING with IN | mean | large | 100.0 ±67 3.4× (100) | 100.0 ±20 1.4× (100) | none | none |
|  | mean | small | 100.0 ±68 3.4× (100) | too few (100.0) | none | none |
| The lowest 5 of 400 equal counts | n | large | 95.6 ±93 1.0× (100) | 97.2 ±24 1.1× (100) | 98.8 ±3.8 1.2× (100) | 97.8 ±1.3 1.2× (100) |
| Shares of the total | share | large | 99.9 ±72 1.9× (100) | 97.4 ±9.7 1.1× (100) | 97.6 ±1.3 1.1× (100) | 97.6 ±1.3 1.1× (100) |
|  | share | small | 100.0 ±180 3.1× (100) | 98.8 ±18 1.3× (100) | 98.8 ±2.6 1.3× (100) | 98.8 ±2.6 1.3× (100) |
|  | Pareto share | large | 100.0 ±150 2.7× (100) | 99.0 ±14 1.3× (100) | 99.1 ±1.8 1.4× (100) | 99.1 ±1.8 1.4× (100) |
|  | Pareto share | small | 100.0 ±430 5.2× (100) | 99.9 ±31 1.8× (100) | 100.0 ±4.3 1.9× (100) | 100.0 ±4.3 1.9× (100) |
|  | of a total near zero | large | none | too few (0.2) | too few (0.2) | too few (0.2) |
|  | of a total near zero | small | none | too few (0.2) | too few (0.2) | too few (0.2) |
| A share that is nearly all, but for a group that is seldom met | share | large | 100.0 ±0.30 23.8× (100) | 100.0 ±0.019 6.7× (100) | 100.0 ±0.0027 6.7× (100) | 100.0 ±0.0027 6.7× (100) |
|  | filtered | large | 100.0 ±0.30 23.8× (100) | 100.0 ±0.019 6.7× (100) | 100.0 ±0.0027 6.7× (100) | 100.0 ±0.0027 6.7× (100) |
|  | total | large | 95.7 ±0.76 1.1× (100) | 96.1 ±0.17 1.0× (100) | 96.0 ±0.024 1.0× (100) | 96.0 ±0.024 1.0× (100) |
|  | greatest mean | large | none | none | none | none |
|  | kinds | large | 100.0 ±11398 >99× (100) | 100.0 ±712 >99× (100) | 100.0 ±102 >99× (100) | 100.0 ±102 >99× (100) |
| This month against last | change | large | 99.9 ±463 1.7× (95) | 96.9 ±222 1.1× (95) | 96.7 ±143 1.1× (95) | 96.8 ±43 1.1× (95) |
|  | change | small | 100.0 ±600 1.7× (100) | 97.0 ±182 1.1× (100) | 96.3 ±89 1.1× (100) | 96.9 ±24 1.1× (100) |
|  | year on year | large | none | 96.6 ±10 1.1× (40) | 96.4 ±5.2 1.1× (40) | 97.2 ±1.4 1.1× (40) |
|  | year on year | small | none | 97.2 ±10 1.1× (100) | 96.7 ±5.4 1.1× (100) | 96.7 ±1.4 1.1× (100) |
|  | running | large | 97.8 ±9.1 1.2× (100) | 95.8 ±2.0 1.0× (100) | 95.9 ±1.1 1.0× (100) | 96.4 ±0.27 1.1× (100) |
|  | running | small | 97.8 ±5.3 1.2× (100) | 95.5 ±1.2 1.0× (100) | 96.4 ±0.62 1.1× (100) | 96.4 ±0.16 1.1× (100) |
|  | moving | large | 98.7 ±20 1.3× (100) | 96.2 ±4.0 1.1× (100) | 96.3 ±2.1 1.1× (100) | 96.5 ±0.55 1.1× (100) |
|  | moving | small | 99.0 ±20 1.3× (100) | 96.2 ±4.0 1.1× (100) | 96.4 ±2.2 1.1× (100) | 95.9 ±0.55 1.0× (100) |
| Each month of the year against all twelve | above the mean of means | large | 99.8 ±494 1.5× (100) | 96.8 ±326 1.1× (100) | 96.6 ±87 1.1× (100) | 96.9 ±79 1.1× (100) |
|  | share of the greatest | large | none | 100.0 ±18 2.5× (100) | 100.0 ±2.1 2.2× (100) | 100.0 ±2.0 2.2× (100) |
| Windows over groups of which many are unseen | row before | large | 97.5 ±46 1.2× (95) | 96.0 ±9.2 1.1× (95) | 96.1 ±2.6 1.1× (95) | 96.1 ±1.3 1.1× (95) |
|  | row before | small | 100.0 ±148 2.3× (100) | 97.7 ±18 1.2× (100) | 96.6 ±4.7 1.1× (100) | 96.7 ±2.3 1.1× (100) |
|  | running | large | 97.1 ±9.3 1.1× (100) | 96.2 ±1.7 1.1× (100) | 96.5 ±0.45 1.1× (100) | 96.3 ±0.24 1.1× (100) |
|  | running | small | 100.0 ±11 2.2× (100) | 98.0 ±1.5 1.2× (100) | 96.5 ±0.36 1.1× (100) | 96.1 ±0.19 1.1× (100) |
|  | from the far end | large | 97.2 ±2.2 1.2× (100) | 96.3 ±0.47 1.1× (100) | 96.5 ±0.13 1.1× (100) | 96.4 ±0.067 1.1× (100) |
|  | from the far end | small | 99.9 ±5.5 2.2× (100) | 97.9 ±0.67 1.2× (100) | 96.4 ±0.16 1.1× (100) | 96.0 ±0.085 1.1× (100) |
|  | mean | large | none | 100.0 ±32 3.3× (100) | 100.0 ±16 1.8× (100) | 100.0 ±3.0 1.3× (100) |
|  | mean | small | none | 100.0 ±32 3.3× (100) | 100.0 ±16 1.8× (100) | 100.0 ±3.0 1.3× (100) |
| Ranks of unequal groups | rank | large | 100.0 ±158 2.6× (100) | 100.0 ±31 3.5× (100) | 100.0 ±11 >99× (100) | 100.0 ±6.2 >99× (100) |
|  | rank | small | 100.0 ±62 1.2× (100) | 100.0 ±37 1.6× (100) | 100.0 ±16 2.2× (100) | 100.0 ±7.9 2.5× (100) |
|  | total | large | 99.8 ±71 1.8× (100) | 97.3 ±9.7 1.1× (100) | 96.8 ±3.3 1.1× (100) | 97.5 ±1.3 1.2× (100) |
|  | total | small | 100.0 ±139 2.7× (100) | 98.7 ±18 1.3× (100) | 97.9 ±5.9 1.2× (100) | 98.8 ±2.6 1.3× (100) |
| The top 3 ranks of 400 equal groups | rank | large | 100.0 ±9988 1.1× (100) | 100.0 ±9988 1.3× (100) | 100.0 ±9988 2.0× (100) | 100.0 ±9462 1.0× (100) |
|  | mean | large | 100.0 ±249 4.0× (100) | 100.0 ±17 3.0× (100) | 100.0 ±4.5 2.4× (100) | 100.0 ±2.3 3.9× (100) |
| The best of 40 equal groups in each of 10 partitions | total | large | 100.0 ±167 1.8× (100) | 100.0 ±40 1.8× (100) | 100.0 ±15 1.7× (100) | 99.9 ±5.9 2.2× (100) |
| Groups above the mean of 400 equal ones | total | large | 100.0 ±237 1.9× (100) | 99.9 ±51 2.0× (100) | 99.6 ±14 1.6× (100) | 99.3 ±5.4 1.6× (100) |
|  | total | small | 100.0 ±237 1.9× (100) | 99.9 ±51 2.1× (100) | 99.7 ±14 1.6× (100) | none |
| Aggregates of 400 equal groups | greatest | large | 100.0 ±148 1.7× (100) | 100.0 ±38 1.8× (100) | 100.0 ±12 2.1× (100) | 100.0 ±5.8 2.6× (100) |
|  | least mean | large | 100.0 ±127 3.3× (82) | 100.0 ±16 3.0× (100) | 100.0 ±3.5 3.0× (100) | 100.0 ±2.1 4.7× (100) |
|  | mean | large | 96.0 ±0.84 1.1× (100) | 96.7 ±0.18 1.1× (100) | 96.0 ±0.057 1.0× (100) | 95.0 ±0.026 1.0× (100) |
|  | total of some that are NULL | large | 96.6 ±8.2 1.1× (100) | 97.2 ±1.8 1.1× (100) | 96.6 ±0.55 1.1× (100) | 96.0 ±0.25 1.0× (100) |
|  | how many are not | large | 100.0 ±49 1.6× (100) | 100.0 ±39 1.7× (100) | 100.0 ±19 2.8× (100) | 100.0 ±13 6.8× (100) |
| A total of the groups that pass a HAVING | total | large | 99.8 ±71 1.8× (100) | 97.2 ±9.7 1.1× (100) | 97.5 ±1.3 1.2× (100) | 97.5 ±1.3 1.2× (100) |
|  | total | small | 100.0 ±250 2.6× (100) | 99.2 ±19 1.4× (100) | 98.8 ±2.2 1.3× (100) | 98.8 ±2.2 1.3× (100) |
|  | of all that pass | large | none | none | none | none |
|  | of all that pass | small | none | none | none | none |
| ROLLUP with NULL keys | Pareto total | large | 99.8 ±252 2.4× (100) | 99.1 ±21 1.4× (100) | 98.6 ±5.7 1.3× (100) | 99.3 ±2.8 1.5× (100) |
|  | Pareto total | small | 99.9 ±313 2.8× (100) | 99.4 ±21 1.5× (100) | 98.8 ±5.9 1.3× (100) | 99.5 ±2.9 1.5× (100) |
|  | mean | large | 99.6 ±104 2.0× (100) | 98.4 ±11 1.3× (100) | 97.7 ±3.4 1.2× (100) | 98.4 ±1.5 1.2× (100) |
|  | mean | small | 99.9 ±129 2.3× (100) | 98.5 ±11 1.3× (100) | 97.9 ±3.6 1.2× (100) | 98.7 ±1.6 1.3× (100) |
|  | count | large | 97.8 ±32 1.2× (100) | 96.5 ±7.1 1.1× (100) | 96.2 ±2.6 1.1× (100) | 96.1 ±1.0 1.1× (100) |
|  | count | small | 97.9 ±36 1.2× (100) | 96.7 ±7.6 1.1× (100) | 96.5 ±2.7 1.1× (100) | 96.3 ±1.1 1.1× (100) |
| A CTE joined to itself | growth | large | 100.0 ±127 4.6× (3) | 98.6 ±30 1.4× (99) | 98.0 ±2.9 1.2× (100) | 98.0 ±2.9 1.2× (100) |
|  | growth | small | none | 100.0 ±128 4.7× (21) | 99.6 ±5.9 1.5× (100) | 99.6 ±5.9 1.5× (100) |
|  | change | large | 100.0 ±770 2.2× (100) | 98.1 ±360 1.2× (100) | 98.0 ±119 1.2× (100) | 98.0 ±119 1.2× (100) |
|  | change | small | 100.0 ±1295 4.0× (100) | 99.6 ±445 1.5× (100) | 99.6 ±206 1.5× (100) | 99.6 ±206 1.5× (100) |
|  | ratio of means near zero | large | none | too few (0.0) | too few (0.0) | too few (0.0) |
|  | ratio of means near zero | small | none | too few (0.0) | too few (0.0) | too few (0.0) |
| A join of two tables' groups | ratio | large | none | 100.0 ±66 5.2× (5) | 100.0 ±29 2.7× (15) | 100.0 ±29 2.7× (15) |
|  | ratio | small | none | none | none | none |
|  | difference | large | 100.0 ±96 2.3× (100) | 98.2 ±11 1.2× (100) | 98.3 ±1.5 1.2× (100) | 98.3 ±1.5 1.2× (100) |
|  | difference | small | 100.0 ±253 4.2× (100) | 99.6 ±22 1.5× (100) | 99.6 ±3.0 1.5× (100) | 99.6 ±3.0 1.5× (100) |
| Groups joined to a small table, and summed again | total | large | 99.9 ±96 2.0× (100) | 97.8 ±12 1.2× (100) | 98.0 ±1.6 1.2× (100) | 98.0 ±1.6 1.2× (100) |
|  | total | small | 100.0 ±253 3.6× (100) | 99.4 ±23 1.4× (100) | 99.3 ±3.2 1.4× (100) | 99.3 ±3.2 1.4× (100) |
|  | mean | large | 100.0 ±116 2.3× (41) | 98.5 ±9.5 1.2× (100) | 98.5 ±1.3 1.3× (100) | 98.5 ±1.3 1.3× (100) |
|  | mean | small | none | 99.7 ±20 1.6× (100) | 99.7 ±2.8 1.6× (100) | 99.7 ±2.8 1.6× (100) |
|  | weighted | large | none | none | none | none |
|  | weighted | small | none | 100.0 ±30 7.4× (5) | 100.0 ±22 5.7× (5) | 100.0 ±22 5.7× (5) |
| UNION ALL of two tables | total | large | 100.0 ±107 2.7× (100) | 98.9 ±9.6 1.3× (100) | 98.1 ±3.1 1.2× (100) | 99.1 ±1.3 1.4× (100) |
|  | total | small | 100.0 ±306 5.0× (100) | 99.9 ±23 1.8× (100) | 99.6 ±6.5 1.5× (100) | 99.9 ±3.2 1.9× (100) |
|  | mean | large | 100.0 ±105 2.8× (100) | 99.1 ±8.9 1.4× (100) | 98.6 ±2.7 1.3× (100) | 99.4 ±1.2 1.5× (100) |
|  | mean | small | 100.0 ±300 5.5× (100) | 100.0 ±22 1.9× (100) | 99.8 ±5.9 1.6× (100) | 100.0 ±3.0 2.2× (100) |
| FULL JOIN | count | large | 99.2 ±66 1.5× (100) | 96.5 ±11 1.1× (100) | 96.2 ±5.3 1.1× (100) | 96.3 ±1.6 1.1× (100) |
|  | count | small | 100.0 ±316 3.1× (100) | 98.0 ±20 1.2× (100) | 97.2 ±9.3 1.1× (100) | 97.4 ±2.8 1.1× (100) |
|  | total | large | 100.0 ±1385 6.0× (100) | 99.9 ±97 2.1× (100) | 99.7 ±35 1.7× (100) | 99.9 ±14 2.1× (100) |
|  | total | small | 100.0 ±7837 20.0× (100) | 100.0 ±293 4.1× (100) | 100.0 ±94 2.9× (100) | 100.0 ±40 4.0× (100) |
| Shares of a shuffled join | share | large | none | 100.0 ±4284 >99× (100) | 100.0 ±198 62.0× (100) | 100.0 ±141 91.3× (100) |
|  | share | small | none | 100.0 ±11831 >99× (100) | 100.0 ±543 >99× (100) | 100.0 ±384 >99× (100) |
| COUNT(DISTINCT) of other columns | Zipf values | large | 100.0 ±712 2.1× (100) | 100.0 ±127 1.5× (100) | 100.0 ±32 1.2× (100) | 99.4 ±5.9 1.1× (100) |
|  | Zipf values | small | 100.0 ±812 1.9× (100) | 100.0 ±134 1.4× (100) | 99.9 ±34 1.1× (100) | 98.9 ±6.5 1.1× (100) |
|  | total | large | 99.8 ±71 1.8× (100) | 97.5 ±9.7 1.2× (100) | 96.8 ±3.1 1.1× (100) | 97.5 ±1.4 1.2× (100) |
|  | total | small | 100.0 ±178 3.1× (100) | 98.7 ±18 1.3× (100) | 97.6 ±5.7 1.2× (100) | 98.9 ±2.5 1.3× (100) |
| COUNT(DISTINCT) of a column with few values | even values | large | 100.0 ±42 1.0× (100) | 100.0 ±2.6 >99× (100) | 100.0 ±0.0000 1.0× (100) | 100.0 ±0.0000 1.0× (100) |
|  | even values | small | 100.0 ±65 1.0× (100) | 100.0 ±17 >99× (100) | 100.0 ±2.0 16.0× (100) | 100.0 ±0.0000 1.0× (100) |
| COUNT(DISTINCT) of two columns, beside a median | Zipf values | large | 100.0 ±712 2.1× (100) | 100.0 ±127 1.5× (100) | 100.0 ±21 1.2× (100) | 99.3 ±5.9 1.1× (100) |
|  | Zipf values | small | 100.0 ±812 1.9× (100) | 100.0 ±134 1.4× (100) | 99.9 ±23 1.1× (100) | 98.9 ±6.5 1.1× (100) |
|  | shard keys | large | 96.2 ±24 1.1× (100) | 95.6 ±5.6 1.0× (100) | 95.8 ±1.7 1.0× (100) | 96.0 ±0.80 1.1× (100) |
|  | shard keys | small | 96.4 ±43 1.1× (100) | 95.9 ±9.4 1.0× (100) | 96.1 ±2.8 1.1× (100) | 96.0 ±1.4 1.0× (100) |
|  | median | large | 98.2 ±39 1.3× (100) | 97.5 ±8.1 1.2× (100) | 97.9 ±2.5 1.2× (100) | 98.9 ±1.2 1.3× (100) |
|  | median | small | 99.1 ±92 1.6× (100) | 97.6 ±14 1.2× (100) | 97.9 ±4.3 1.2× (100) | 98.4 ±2.1 1.2× (100) |
| ROLLUP of what takes no two steps | deviation | large | 100.0 ±7.6 3.0× (5) | 99.8 ±7.8 2.2× (42) | 99.9 ±3.1 2.3× (100) | 99.9 ±2.1 3.0× (100) |
|  | deviation | small | none | none | 100.0 ±19 7.3× (91) | 100.0 ±6.7 7.3× (100) |
|  | median | large | 98.3 ±37 1.3× (100) | 97.7 ±7.7 1.2× (100) | 98.2 ±2.5 1.2× (100) | 99.0 ±1.2 1.4× (100) |
|  | median | small | 99.6 ±124 1.9× (100) | 98.2 ±15 1.2× (100) | 97.9 ±4.4 1.2× (100) | 98.5 ±2.1 1.2× (100) |
| An aggregate for each key, and then over the keys | mean total | large | 100.0 ±27675 5.1× (100) | 99.8 ±16 1.8× (100) | 99.5 ±4.5 1.5× (100) | 99.8 ±2.2 1.9× (100) |
|  | mean total | small | 100.0 ±77553 >99× (100) | 100.0 ±39 3.1× (100) | 100.0 ±10 2.3× (100) | 100.0 ±5.7 3.1× (100) |
|  | mean of means | large | 100.0 ±90976 20.2× (100) | 100.0 ±47 5.5× (100) | 100.0 ±12 3.8× (100) | 100.0 ±6.8 5.5× (100) |
|  | mean of means | small | 100.0 ±260362 >99× (100) | 100.0 ±130 11.8× (100) | 100.0 ±33 7.8× (100) | 100.0 ±19 11.8× (100) |
|  | large | large | 100.0 ±885 1.7× (100) | 100.0 ±97 2.4× (100) | 99.9 ±28 2.0× (100) | 100.0 ±13 2.2× (100) |
|  | large | small | 100.0 ±39936 1.4× (100) | 100.0 ±191 2.5× (100) | 100.0 ±59 2.7× (100) | 100.0 ±26 1.7× (100) |
|  | mean rows | large | 100.0 ±15067 4.5× (100) | 99.8 ±8.8 1.7× (100) | 99.4 ±2.5 1.4× (100) | 99.7 ±1.2 1.7× (100) |
|  | mean rows | small | 100.0 ±40638 >99× (100) | 100.0 ±22 2.8× (100) | 100.0 ±5.9 2.1× (100) | 100.0 ±3.1 2.8× (100) |
| Keys that pass a HAVING, by their number of rows | keys | large | 98.0 ±52 1.2× (100) | 97.2 ±11 1.1× (100) | 97.7 ±2.4 1.2× (100) | 97.9 ±0.92 1.2× (100) |
|  | total | large | 100.0 ±95 2.3× (100) | 98.7 ±12 1.4× (100) | 98.7 ±3.2 1.3× (100) | 98.9 ±1.7 1.4× (100) |
| Percentiles of the keys' totals | median | large | 100.0 ±4790 2.6× (28) | 99.3 ±16 1.5× (100) | 99.1 ±3.3 1.4× (100) | 99.6 ±2.5 1.5× (100) |
|  | median | small | none | 100.0 ±36 2.2× (100) | 99.9 ±6.5 1.7× (100) | 100.0 ±5.1 1.9× (100) |
|  | 90th | large | none | 99.9 ±64 2.1× (74) | 99.9 ±5.8 1.9× (100) | 100.0 ±4.6 2.3× (100) |
|  | 90th | small | none | none | 100.0 ±14 2.9× (100) | 100.0 ±12 3.4× (100) |
| Rows joined to their keys' totals, of which some are hot | mean total | large | 100.0 ±49451 7.0× (100) | 100.0 ±28 2.3× (100) | 99.8 ±10 1.8× (100) | 100.0 ±4.1 2.3× (100) |
|  | mean total | small | 100.0 ±140718 >99× (100) | 100.0 ±69 4.1× (100) | 100.0 ±23 3.0× (100) | 100.0 ±9.5 4.3× (100) |
|  | margin | large | 100.0 ±571 5.7× (100) | 99.9 ±40 2.0× (100) | 99.6 ±15 1.6× (100) | 99.9 ±5.8 2.0× (100) |
|  | margin | small | 100.0 ±1666 12.8× (100) | 100.0 ±96 3.4× (100) | 100.0 ±33 2.5× (100) | 100.0 ±13 3.5× (100) |
|  | mean of means | large | 100.0 ±139782 22.0× (100) | 100.0 ±75 5.9× (100) | 100.0 ±25 4.2× (100) | 100.0 ±11 6.1× (100) |
|  | mean of means | small | 100.0 ±417602 >99× (100) | 100.0 ±208 12.9× (100) | 100.0 ±71 8.9× (100) | 100.0 ±31 13.2× (100) |
|  | count | large | 100.0 ±124 2.6× (100) | 98.5 ±14 1.3× (100) | 97.5 ±6.3 1.1× (100) | 98.6 ±2.0 1.3× (100) |
|  | count | small | 100.0 ±272 2.4× (100) | 99.8 ±30 1.6× (100) | 98.9 ±12 1.3× (100) | 99.8 ±4.2 1.6× (100) |
|  | weighted | large | 100.0 ±2067 19.8× (100) | 100.0 ±134 5.6× (100) | 100.0 ±46 4.0× (100) | 100.0 ±19 5.8× (100) |
|  | weighted | small | 100.0 ±6303 45.8× (100) | 100.0 ±335 12.1× (100) | 100.0 ±109 8.4× (100) | 100.0 ±45 12.5× (100) |
| Rows above their own key's mean | count | large | 99.8 ±94 1.8× (100) | 97.2 ±12 1.1× (100) | 96.9 ±3.3 1.1× (100) | 97.3 ±1.7 1.1× (100) |
|  | count | small | 100.0 ±169 2.4× (100) | 98.8 ±22 1.3× (100) | 97.7 ±5.9 1.2× (100) | 98.9 ±3.2 1.3× (100) |
|  | total | large | 100.0 ±232 3.0× (100) | 99.8 ±26 1.9× (100) | 99.6 ±5.8 1.5× (100) | 99.9 ±3.7 1.9× (100) |
|  | total | small | 100.0 ±569 2.3× (100) | 100.0 ±64 3.2× (100) | 100.0 ±14 2.4× (100) | 100.0 ±9.3 3.3× (100) |
| A left join to groups that may pass a HAVING | total | large | 100.0 ±185 2.1× (100) | 98.5 ±27 1.4× (100) | 98.1 ±3.1 1.3× (100) | 98.1 ±3.1 1.3× (100) |
|  | total | small | 100.0 ±186 2.1× (100) | 98.4 ±27 1.3× (100) | 97.8 ±2.9 1.2× (100) | 97.8 ±2.9 1.2× (100) |
|  | difference | large | none | none | none | none |
|  | difference | small | none | none | none | none |
| Rows above the mean | count | large | 96.7 ±61 1.1× (100) | 95.9 ±13 1.0× (100) | 96.0 ±3.8 1.0× (100) | 96.2 ±1.9 1.1× (100) |
|  | count | small | 98.8 ±108 1.3× (100) | 96.2 ±22 1.1× (100) | 96.1 ±6.4 1.1× (100) | 96.4 ±3.1 1.1× (100) |
|  | total | large | 100.0 ±174 2.0× (100) | 98.8 ±24 1.3× (100) | 98.3 ±5.5 1.2× (100) | 99.2 ±3.1 1.4× (100) |
|  | total | small | 100.0 ±475 1.7× (100) | 100.0 ±53 1.8× (100) | 99.7 ±12 1.6× (100) | 99.9 ±7.3 2.0× (100) |
| Rows above their own group's mean | count | large | 96.7 ±46 1.1× (100) | 96.0 ±10 1.0× (100) | 96.0 ±3.7 1.1× (100) | 96.1 ±1.5 1.1× (100) |
|  | count | small | 97.7 ±85 1.2× (100) | 96.0 ±17 1.0× (100) | 96.3 ±6.4 1.1× (100) | 96.4 ±2.5 1.1× (100) |
|  | mean | large | 100.0 ±87 2.5× (100) | 98.5 ±9.0 1.3× (100) | 97.8 ±2.8 1.2× (100) | 98.7 ±1.2 1.3× (100) |
|  | mean | small | 100.0 ±171 3.0× (100) | 99.8 ±19 1.6× (100) | 99.2 ±5.5 1.4× (100) | 99.8 ±2.6 1.7× (100) |
| Correlations and regressions | correlation | large | 100.0 ±98 44.4× (4) | 100.0 ±9.4 6.0× (100) | 100.0 ±1.2 4.8× (100) | 100.0 ±1.2 5.4× (100) |
|  | correlation | small | none | 100.0 ±75 24.8× (29) | 100.0 ±3.4 10.0× (100) | 100.0 ±3.3 11.5× (100) |
|  | of none | large | 100.0 ±2096 5.9× (5) | 99.5 ±473 1.5× (100) | 99.1 ±210 1.4× (100) | 99.3 ±189 1.4× (100) |
|  | of none | small | none | 100.0 ±1855 3.8× (31) | 100.0 ±229 1.9× (100) | 100.0 ±208 2.1× (100) |
|  | Pareto covariance | large | 100.0 ±6717 14.1× (100) | 100.0 ±1103 4.3× (100) | 100.0 ±253 3.8× (100) | 100.0 ±235 4.3× (100) |
|  | Pareto covariance | small | 100.0 ±18016 34.2× (100) | 100.0 ±2057 9.0× (100) | 100.0 ±521 7.9× (100) | 100.0 ±479 9.3× (100) |
|  | slope | large | 100.0 ±124 9.1× (10) | 100.0 ±10 3.0× (100) | 100.0 ±1.4 2.6× (100) | 100.0 ±1.4 2.9× (100) |
|  | slope | small | none | 100.0 ±57 9.4× (100) | 100.0 ±3.7 4.8× (100) | 100.0 ±3.6 5.6× (100) |
|  | intercept | large | 100.0 ±8389 8.9× (10) | 100.0 ±986 2.9× (100) | 100.0 ±340 2.4× (100) | 100.0 ±313 2.7× (100) |
|  | intercept | small | none | 100.0 ±3688 9.0× (100) | 100.0 ±513 4.5× (100) | 100.0 ±474 5.2× (100) |
| A projection of sorted rows, with outliers in hot partners | margin | large | 99.3 ±21 1.5× (100) | 96.9 ±3.3 1.1× (100) | 96.4 ±0.96 1.1× (100) | 96.8 ±0.47 1.1× (100) |
|  | margin | small | 100.0 ±65 2.4× (100) | 98.2 ±7.3 1.2× (100) | 97.4 ±2.0 1.1× (100) | 98.3 ±1.0 1.2× (100) |
|  | product | large | 100.0 ±167 2.9× (100) | 99.3 ±19 1.5× (100) | 98.9 ±4.3 1.3× (100) | 99.4 ±2.6 1.5× (100) |
|  | product | small | 100.0 ±409 2.2× (100) | 100.0 ±47 2.5× (100) | 99.9 ±10.0 1.9× (100) | 100.0 ±6.5 2.5× (100) |
|  | count | large | 96.4 ±29 1.1× (100) | 96.2 ±6.6 1.1× (100) | 95.9 ±2.0 1.0× (100) | 96.1 ±0.95 1.0× (100) |
|  | count | small | 97.1 ±58 1.1× (100) | 96.2 ±13 1.1× (100) | 96.2 ±3.9 1.1× (100) | 96.1 ±1.9 1.1× (100) |
| A projection's rows that have no partner | uncovered | large | 97.2 ±36 1.1× (100) | 95.7 ±7.7 1.1× (100) | 95.8 ±2.3 1.0× (100) | 96.0 ±1.1 1.0× (100) |
|  | mean | large | 95.9 ±0.30 1.0× (100) | 95.6 ±0.069 1.0× (100) | 96.1 ±0.020 1.1× (100) | 96.5 ±0.0098 1.1× (100) |
| A projection that follows a trickle of unalike loads | total | large | 96.7 ±4.1 1.1× (100) | 95.5 ±0.92 1.0× (100) | 95.5 ±0.92 1.0× (100) | 96.1 ±0.13 1.0× (100) |
|  | mean | large | 97.3 ±0.53 1.1× (100) | 96.3 ±0.11 1.1× (100) | 96.3 ±0.11 1.1× (100) | 95.9 ±0.016 1.1× (100) |
|  | count | large | 99.0 ±0.49 1.4× (100) | 95.5 ±0.083 1.0× (100) | 95.5 ±0.083 1.0× (100) | 97.0 ±0.011 1.1× (100) |
| Paced, and usable after a small first round | mean | large | 95.0 ±0.23 1.0× (100) | 95.0 ±0.23 1.0× (100) | 95.0 ±0.23 1.0× (100) | 95.0 ±0.23 1.0× (100) |
|  | total | large | 94.9 ±0.24 1.0× (100) | 94.9 ±0.24 1.0× (100) | 94.9 ±0.24 1.0× (100) | 94.9 ±0.24 1.0× (100) |
| Paced, and harder than its plan expects | total | large | 97.2 ±1.6 1.1× (100) | 97.2 ±1.6 1.1× (100) | 96.7 ±0.53 1.1× (100) | 96.7 ±0.53 1.1× (100) |
| Paced, with many groups | mean | large | 96.9 ±0.53 1.1× (100) | 96.9 ±0.53 1.1× (100) | 96.9 ±0.53 1.1× (100) | 96.9 ±0.53 1.1× (100) |
|  | mean | small | 98.1 ±0.95 1.2× (100) | 98.1 ±0.95 1.2× (100) | 98.1 ±0.95 1.2× (100) | 98.1 ±0.95 1.2× (100) |
