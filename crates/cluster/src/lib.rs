//! Rounds, hedging and the merge tree; loading and repair.
