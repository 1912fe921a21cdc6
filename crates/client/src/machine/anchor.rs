//! The anchor, by which the fleet knows a typo that is typed again before the person has seen a verdict.
//!
//! A try's `x` must not be stored, since with its share it lets anyone test passwords. So the phone stores a random
//! scalar, and each try tells the box how far its `x` is from that.

/// Where one account's anchor outlasts the process. It is no secret.
pub trait AnchorStore: Send + Sync {
    /// For a try that is about to leave. It makes one if there is none, and gives zeros if it cannot.
    fn get(&mut self) -> [u8; 32];
    /// The app is about to get the verdict on that try.
    fn hear(&mut self) {}
    /// The person has seen the verdict on that try. The anchor stays if another's try has had it since.
    fn release(&mut self);
    /// The app has had that verdict, and may have ended before it showed it.
    fn leave(&mut self) {}
    /// The record is gone.
    fn remove(&mut self);
}
