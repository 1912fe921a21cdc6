//! Gives freed memory back to the system, and asks it for huge pages.
//!
//! glibc keeps the most that each thread has ever used. An outage sends every waiting phone to HTTPS, so without
//! this each outage would leave a gateway larger. `journal/memory-after-faults.md` has the alternatives.

use std::time::Duration;

/// A trim takes a few milliseconds, during which some threads cannot allocate.
const TRIM_EVERY: Duration = Duration::from_secs(5);

/// For a large table that is read at random, before its pages are touched. Each read would otherwise miss the TLB.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
pub fn use_huge_pages<T>(table: &mut [T]) {
    #[cfg(target_os = "linux")]
    {
        const HUGE: usize = 2 << 20;
        let start = table.as_mut_ptr().cast::<u8>();
        let skipped = start.align_offset(HUGE);
        let length = size_of_val(table).saturating_sub(skipped) / HUGE * HUGE;
        let start = start.wrapping_add(skipped).cast();
        #[expect(unsafe_code, reason = "this advice changes no byte")]
        unsafe {
            libc::madvise(start, length, libc::MADV_HUGEPAGE);
        }
    }
}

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
