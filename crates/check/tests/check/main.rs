//! Shows that the history checker passes what it should, and that it can fail.

mod by_hand;
mod changes;
mod files;
mod model;
mod moving;
mod random;
