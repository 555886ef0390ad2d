//! The shuffled ripple join, between nodes. What senders and owners compute is in [`ballpark_execute::shuffle`].
//!
//! ```text
//! protocol    what a coordinator asks of workers, and what they report
//! worker      a worker's two parts: sending blocks, and owning a range of keys. It needs a `Worker`.
//! ripple      the coordinator's part: how far each side is read, by whom, and behind which filters. It needs a `Query`.
//! ```

pub mod protocol;
pub mod ripple;
pub mod worker;
