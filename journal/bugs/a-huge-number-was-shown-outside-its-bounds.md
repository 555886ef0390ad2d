# D32: the terminal showed a huge estimate outside its bounds

**How it showed.** A mean of nanoseconds since 1970 was shown as `1.767225601e18 ± 170,000,000`, which did not hold the truth.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** From 10^18 on, the value was cut to ten digits, and the ± was not widened. The console cut it to sixteen.

**Fix.** Both show as many digits as the ± needs, up to all that a double has.

**Test.** `so_it_does_for_a_number_of_any_size` in `crates/ballpark/src/client/digits.rs`.

**Cost.** None.

**Who tried to break it.** A third engineer, who did not write it, had the terminal show means near 10^18, -10^18, 10^31 and 10^-19. Each held its truth. The
console was not tried.
