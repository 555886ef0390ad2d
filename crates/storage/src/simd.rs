//! Chooses the widest vector instructions at run time, so that one binary runs anywhere.

/// Runs `work` as compiled for this processor. Only code that is inlined here gains, so the closure and what it calls
/// in its loops must be `#[inline(always)]`.
#[multiversion::multiversion(targets(
    "x86_64+avx512f+avx512bw+avx512dq+avx512vl+bmi1+bmi2+popcnt",
    "x86_64+avx2+bmi1+bmi2+popcnt"
))]
pub fn vectorized<T, Work: FnOnce() -> T>(work: Work) -> T {
    work()
}

/// `convert` of each value, in a vectorized loop.
#[inline]
pub fn mapped<From: Copy, To>(values: &[From], convert: impl Fn(From) -> To) -> Vec<To> {
    let mut converted = Vec::new();
    vectorized(
        #[inline(always)]
        || extend_mapped(&mut converted, values, convert),
    );
    converted
}

/// As `Vec::extend`, whose own loop the compiler may leave outside a [`vectorized`] function.
#[inline(always)]
pub(crate) fn extend_mapped<From: Copy, To>(
    out: &mut Vec<To>,
    values: &[From],
    convert: impl Fn(From) -> To,
) {
    #[inline(always)]
    fn fill<From: Copy, To>(
        places: &mut [std::mem::MaybeUninit<To>],
        values: &[From],
        convert: impl Fn(From) -> To,
    ) {
        for (place, &value) in places.iter_mut().zip(values) {
            place.write(convert(value));
        }
    }
    out.reserve(values.len());
    fill(&mut out.spare_capacity_mut()[..values.len()], values, convert);
    // SAFETY: just so many more values have been written.
    unsafe { out.set_len(out.len() + values.len()) };
}
