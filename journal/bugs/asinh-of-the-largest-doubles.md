# asinh and acosh of the largest doubles were infinite

**How it showed.** `asinh(1e308)` and `acosh(1e308)` were Infinity, where DuckDB has 709.89.

**Found by.** A tester of the exact answers.

**Cause.** Rust's formulas double their argument on the way.

**Fix.** Where that overflows, the answer is the argument's logarithm plus that of two (`dialect/hyperbolic.rs`).

**Test.** `test_asinh_and_acosh_*` in `tests/defects/test_functions.py`.

**Cost.** One more pass over the values of those two functions.

**Who tried to break it.** A second engineer, who did not write it, tried infinities, NaN, a negative zero, floats, decimals, sums and no rows. None differed from DuckDB.
