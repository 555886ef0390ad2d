//! Flat vectors with a fixed number of values for each group. They travel as their bytes, since one task's
//! result holds hundreds of thousands.

use bytemuck::Pod;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serializer};

/// Combines their group `i` into our group `into[i]`.
pub fn merge<T: Copy>(ours: &mut [T], theirs: &[T], each: usize, into: &[u32], combine: impl Fn(T, T) -> T) {
    for (theirs, &group) in theirs.chunks_exact(each).zip(into) {
        ours[group as usize * each..][..each].iter_mut().zip(theirs).for_each(|(a, &b)| *a = combine(*a, b));
    }
}

pub fn serialize<T: Pod, S: Serializer>(numbers: &[T], to: S) -> Result<S::Ok, S::Error> {
    to.serialize_bytes(bytemuck::cast_slice(numbers))
}

pub fn deserialize<'a, T: Pod, D: Deserializer<'a>>(from: D) -> Result<Vec<T>, D::Error> {
    let bytes = <&[u8]>::deserialize(from)?;
    if bytes.len() % size_of::<T>() != 0 {
        return Err(D::Error::custom("a number is cut short"));
    }
    Ok(bytemuck::pod_collect_to_vec(bytes))
}
