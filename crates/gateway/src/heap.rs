//! Gives freed memory back to the system.
//!
//! glibc keeps the most that each thread has ever used. An outage sends every waiting phone to HTTPS, so without
//! this each outage would leave a gateway larger. `journal/memory-after-faults.md` has the alternatives.

use std::time::Duration;

/// A trim takes a few milliseconds, during which some threads cannot allocate.
const TRIM_EVERY: Duration = Duration::from_secs(5);

pub async fn keep_trimmed() {
    loop {
        tokio::time::sleep(TRIM_EVERY).await;
        #[cfg(all(target_os = "linux", target_env = "gnu"))]
        #[expect(unsafe_code, reason = "it takes no pointer, and locks what it changes")]
        unsafe {
            libc::malloc_trim(0);
        }
    }
}
