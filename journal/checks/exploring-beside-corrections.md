# Exploring analysts beside corrections, and the headline at 400 million

`c173364` and `73ddae8f` ran alternately, three times each, on an AMD EPYC of 32 cores. In each run the two checks below went side by side, on 16 cores and
four workers each. [The results](results-up-to-73ddae8f.md#exploring-the-tables) have the figures.

- **Analysts:** 200, on 100 million events, with faults, for 130 s after 60 s of warming. Only the newer build also had two corrections a second, which the older cannot bear.
- **Headline:** 400 million events by their own key, with `--layout auto`, once the layout had settled.

**What the runs do not show.** Only about 20 answers of each were audited. The newer build's nine exact ones were right, but the intervals were too few to judge, and the
ratio to DuckDB is noisy. The older build's projection was built beside its analysts, which made them slower than [alone](exploring-at-100-million.md). The newer build's headline ran beside its analysts.

**Two things are not explained.**

- The headline's exact answer takes twice the CPU that it did on a projection. A guess, with no profile: a projection stored the tariffs' columns, which are now gathered through the quotes.
- A query costs 1.5 core-s with corrections. `93830350` spent 0.74 without them, in one run on a crowded host, with a p99 of 2.2 s for ordinary questions and 5.3 s for all.
  A partner's codes by row are known to gain nothing while it keeps changing.
