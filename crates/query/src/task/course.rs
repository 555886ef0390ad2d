//! What a slow task spent its time on. A reply says only how long its task waited, and a task that lost to a hedge has none.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

const SLOW: Duration = Duration::from_secs(1);

/// It is logged when it is dropped, if it was slow.
pub(super) struct Course {
    is_urgent: bool,
    /// Each step, with when it began.
    steps: Mutex<Vec<(&'static str, Instant)>>,
    span: tracing::Span,
}

impl Course {
    pub fn new(is_urgent: bool) -> Self {
        Self { is_urgent, steps: Mutex::default(), span: tracing::Span::current() }
    }

    pub fn begin(&self, step: &'static str) {
        self.steps.lock().push((step, Instant::now()));
    }
}

impl Drop for Course {
    fn drop(&mut self) {
        let steps = self.steps.get_mut();
        if self.is_urgent && steps.first().is_some_and(|(_, began)| began.elapsed() > SLOW) {
            let ends = steps.iter().skip(1).map(|&(_, began)| began).chain([Instant::now()]);
            let took =
                |(&(step, began), ended): (&(_, Instant), Instant)| (step, (ended - began).as_millis());
            let ms = Vec::from_iter(steps.iter().zip(ends).map(took));
            tracing::debug!(parent: &self.span, ?ms, "an urgent task was slow");
        }
    }
}
