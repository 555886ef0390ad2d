//! Division that leaves no remainder, by a shift and a multiplication. A processor's own takes ten times as long, and no
//! vector instruction has it.

#[derive(Clone, Copy)]
pub(super) struct Divisor {
    /// It is an odd number times two to this power.
    zeros: u32,
    /// Of that odd number, modulo 2⁶⁴.
    inverse: u64,
    greatest_quotient: u64,
}

impl Divisor {
    /// It must not be zero.
    pub fn new(divisor: u64) -> Self {
        let (zeros, odd) = (divisor.trailing_zeros(), divisor >> divisor.trailing_zeros());
        // Newton's method doubles the bits that are right, from three.
        let inverse = (0..5).fold(odd, |it, _| it.wrapping_mul(2_u64.wrapping_sub(odd.wrapping_mul(it))));
        Self { zeros, inverse, greatest_quotient: u64::MAX / divisor }
    }

    /// Of one of its multiples. Any other number gives more than a multiple can.
    #[inline(always)]
    pub fn quotient(self, number: u64) -> u64 {
        number.wrapping_mul(self.inverse).rotate_right(self.zeros)
    }

    #[inline(always)]
    pub fn divides(self, number: u64) -> bool {
        self.quotient(number) <= self.greatest_quotient
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_agrees_with_division(divisor in 1..=u64::MAX, shift in 0..64_u32, number: u64) {
            let divisor = (divisor >> shift).max(1);
            let (multiple, quick) = (number - number % divisor, Divisor::new(divisor));
            prop_assert!(quick.divides(multiple));
            prop_assert_eq!(quick.quotient(multiple), number / divisor);
            prop_assert_eq!(quick.divides(number), number == multiple);
        }
    }
}
