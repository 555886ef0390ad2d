//! The Larkspur data generator and the analyst load.
