//! Segments, slices, the key hash, and what is set aside.
