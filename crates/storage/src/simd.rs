//! Chooses the widest vector instructions at run time, so that one binary runs anywhere.

use arrow::buffer::BooleanBuffer;

/// Runs `work` as compiled for this processor. Only code that is inlined here gains, so the closure and what it calls
/// in its loops must be `#[inline(always)]`.
#[multiversion::multiversion(targets(
    "x86_64+avx512f+avx512bw+avx512dq+avx512vl+bmi1+bmi2+popcnt",
    "x86_64+avx2+bmi1+bmi2+popcnt"
))]
pub fn vectorized<T, Work: FnOnce() -> T>(work: Work) -> T {
    work()
}

/// Whether the processor has what the routines that are written for AVX-512 take for granted.
#[cfg(target_arch = "x86_64")]
#[inline]
pub(crate) fn has_avx512() -> bool {
    use std::arch::is_x86_feature_detected as has;
    has!("avx512bw") && has!("avx512vl") && has!("bmi2") && has!("popcnt")
}

/// Has the processor fetch a line of memory that will soon be used. The address need not be valid.
#[inline(always)]
pub fn ask_for<T>(place: *const T) {
    // SAFETY: it is a hint that cannot fault, and every such processor has it.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch(place.cast(), std::arch::x86_64::_MM_HINT_T0);
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = place;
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

/// One bit for each value, made a word at a time.
#[inline]
pub fn test_each<T: Copy>(values: &[T], test: impl Fn(T) -> bool + Copy) -> BooleanBuffer {
    let (whole, rest) = values.as_chunks::<64>();
    let last = rest.iter().rfold(0, |word, &value| word << 1 | u64::from(test(value)));
    let mut words = vec![last; whole.len() + 1];
    vectorized(
        #[inline(always)]
        || {
            for (bits, values) in words.iter_mut().zip(whole) {
                // The compiler makes good code of a byte for each, but would shift each bit in a lane of 64.
                let mut tests = [0; 64];
                for at in 0..64 {
                    tests[at] = test(values[at]).into();
                }
                *bits = crate::offsets::word_of(&tests);
            }
        },
    );
    BooleanBuffer::new(words.into(), 0, values.len())
}

/// As `Vec::extend`, whose own loop the compiler may leave outside a [`vectorized`] function.
#[inline(always)]
fn extend_mapped<From: Copy, To>(out: &mut Vec<To>, values: &[From], convert: impl Fn(From) -> To) {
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
