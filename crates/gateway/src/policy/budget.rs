//! A token bucket.

use std::time::Instant;

pub struct Budget {
    per_s: f64,
    most: f64,
    left: f64,
    at: Instant,
}

impl Budget {
    /// It starts full.
    pub fn new(per_s: f64, most: f64, now: Instant) -> Self {
        Self {
            per_s,
            most,
            left: most,
            at: now,
        }
    }

    pub fn earn(&mut self, amount: f64) {
        self.left = (self.left + amount).min(self.most);
    }

    pub fn spend(&mut self, now: Instant) -> bool {
        self.earn((now - self.at).as_secs_f64() * self.per_s);
        self.at = now;
        let can = self.left >= 1.0;
        self.left -= f64::from(can);
        can
    }
}
