//! Every timeout, bound and size of the box's body that is a matter of choice. None of them matters for safety.
//!
//! The kernel's are in `hushvault_platform::kernel::tuning`. The relations between them are asserted at the end.

use std::time::Duration;

use hushvault_link::{MAX_UNDER_WAY, SILENCE_S};
use hushvault_platform::{CHIP_PATIENCE, PEER_SILENCE};

use crate::kernel::Tuning;
use crate::kernel::tuning::LONGEST_WAIT_WHEN_LEAVING;
use crate::policy::tuning::{FRESH_CONTACT_TICKS, LINK_QUEUE_BYTES, MAX_WAITING};

// Starting and stopping.

/// Ports close a moment after the chip is free, when a predecessor is still dying.
pub const PORT_PATIENCE: Duration = Duration::from_secs(2);
/// How long a graceful stop may take. It leaves a busy machine a second of the five that operators
/// are promised.
pub const STOP_PATIENCE: Duration = Duration::from_secs(4);
/// How long calls may go on arriving after the gateways have been told that this box is leaving.
pub const LAST_ARRIVALS: Duration = Duration::from_millis(200);
/// How often a stopping box looks whether its calls are answered.
pub const DRAIN_POLL: Duration = Duration::from_millis(10);

// Files, threads and ports.

/// File descriptors kept for the disk and the runtimes.
pub const OWN_FILES: usize = 160;
/// Past this many open files, those with nothing to sync are closed.
pub const MAX_OPEN_FILES: usize = 32;
/// So many files are synced at once, each by a thread and with a descriptor of its own.
pub const SYNCS_AT_ONCE: usize = 32;
/// They take as long as 32 syncs in a row. With more a start syncs the volume, and so waits for others' writes too.
pub const MAX_FILES_SYNCED_SINGLY: usize = 1000;
/// Threads for reading records that are not in the page cache.
pub const DISK_READERS: usize = 32;
/// A call whose record takes longer than this to read is given up, and its gateway takes it to another box.
pub const READ_PATIENCE: Duration = Duration::from_secs(1);
/// A disk that takes this long over anything is hung. No request could wait for it.
pub const DISK_PATIENCE: Duration = Duration::from_secs(3);
/// A write that found the disk full is tried again this often.
pub const ROOM_GLANCE: Duration = Duration::from_millis(100);
/// A call to the disk fails for good after so many tries. A sync has only one.
pub const DISK_TRIES: usize = 3;
/// The disk's free room is measured this often.
pub const MEASURE_ROOM_EVERY: Duration = Duration::from_millis(500);
/// A read that has failed for good is tried again this often.
pub const REREAD_EVERY: Duration = Duration::from_secs(1);
/// A file is synced after so many bytes. They are kept until then, to be written again if the sync finds no room.
pub const MAX_REWRITTEN_BYTES: usize = 32 << 20;
/// At full leisure, merges, the scrub and removals together take one part in so many of a core.
pub const STORE_STRETCH: f32 = 16.0;
/// A job's rests shrink to nothing over this time, since its log's next flush waits behind it.
pub const STORE_LEISURE: Duration = Duration::from_secs(6);
/// An urgent job waits for one rest at most.
pub const LONGEST_STORE_REST: Duration = Duration::from_millis(50);
/// Between two rests. It takes half a millisecond.
pub const FILES_LISTED_AT_ONCE: usize = 256;
/// A merge that has the time syncs after so much. The journal's sync waits for whatever the disk has been given.
pub const STORE_SYNC_BYTES: usize = 1 << 20;
/// How many inputs may wait for the vault. Past that their senders wait.
pub const VAULT_QUEUE: usize = 1024;
/// Likewise for rounds of calls. This bounds the work that the vault's thread does between two looks at its peers.
pub const ROUNDS_QUEUE: usize = 8;
/// Connections that wait to be accepted. Linux cuts this to `net.core.somaxconn`.
pub const LISTEN_BACKLOG: i32 = 65_535;
/// How long to wait for a place or a file descriptor before looking again.
pub const ACCEPT_PAUSE: Duration = Duration::from_millis(10);
/// At once. The port is for a few tools and a monitor.
pub const ADMIN_CONNECTIONS: usize = 64;
/// How long one of them may keep the box waiting.
pub const ADMIN_PATIENCE: Duration = Duration::from_secs(10);
/// After each order or report, the vault's thread is spared the next for so many times as long as that one took.
pub const ADMIN_REST: u32 = 4;
/// No call is worth more. One that seems to be has had the box paused in its middle.
pub const LONGEST_ADMIN_REST: Duration = Duration::from_millis(500);
/// A run of `fleet restart` that has died holds up the others for this long. One that lives asks every few seconds.
pub const RESTART_LOCK_LIFE: Duration = Duration::from_secs(30);
/// Room for a charter of 255 seats.
pub const MAX_ADMIN_REQUEST_BYTES: usize = 64 << 10;
/// Pings come late and tell whole seconds, so a clock that is nearly right is better than what
/// they say.
pub const CLOCK_TOLERANCE: Duration = Duration::from_secs(10);
/// How often the clock is told which peers have been heard lately.
pub const CONTACTS_GLANCE: Duration = Duration::from_millis(100);
/// How often a box looks for new approvals to give its TPM, and counts the TPM's writes.
pub const TPM_GLANCE: Duration = Duration::from_millis(100);
/// How long a box that ends waits for a command that its TPM is working on.
pub const TPM_PARTING: Duration = Duration::from_millis(500);
/// A box whose keeper has died acknowledges nothing more. It stays this long before the reboot, to tell its monitors why.
pub const KEEPERLESS: Duration = Duration::from_secs(5);

// Links from gateways.

/// Links from gateways, and from strangers. This bounds their memory where the limit on open files
/// does not.
pub const MAX_LINKS: usize = 2048;
/// A box whose limit on open files leaves fewer does not start.
pub const MIN_LINKS: usize = 64;
/// In the config's list.
pub const MAX_GATEWAYS: usize = 256;
/// With one key. A gateway needs one, and may have left dead ones behind.
pub const LINKS_OF_A_GATEWAY: usize = 4;
/// Calls that a thread takes back from the vault in one round. Each is a tenth of the work of a new one.
pub const OUTCOMES_IN_A_ROUND: usize = 256;
/// Calls on all links together. It bounds the memory that they can hold.
pub const MAX_UNDER_WAY_IN_ALL: usize = 2 * MAX_UNDER_WAY;
/// One read takes up to this much, which is dozens of calls.
pub const READ_BYTES: usize = 32 << 10;
/// While this much waits to be written, nothing is read, so a sender that never reads piles
/// nothing up.
pub const MAX_UNSENT_BYTES: usize = 64 << 10;
/// What a call that is refused for lack of time costs its gateway in time unread. Even refusals are work, so
/// no gateway gets more than 20,000 a second.
pub const REFUSED_CALL: Duration = Duration::from_micros(50);
/// What a ping, or a frame that holds no envelope, costs its gateway in time unread. Neither enters the
/// queue, and thousands fit in one read. A gateway sends no such scraps, and a ping at most every
/// few milliseconds.
pub const IDLE_FRAME: Duration = Duration::from_millis(2);
/// So much of that time is forgiven, so that a gateway's link never waits.
pub const IDLE_CREDIT: Duration = Duration::from_millis(500);
/// The rest of a read waits until so many are paid for. Otherwise each new link would bring
/// thousands for free.
pub const IDLE_AT_ONCE: u32 = 32;
/// The vault's thread reckons its backlog at most this often.
pub const PRESSURE_GLANCE: Duration = Duration::from_millis(15);
/// How often the queue hears of the vault's backlog, and refuses those who have waited too long.
pub const QUEUE_GLANCE: Duration = Duration::from_millis(20);
/// The time over which a box measures the load that it tells gateways. It spans many beats.
pub const LOAD_SPAN: Duration = Duration::from_millis(100);
/// From this load on, it has no CPU for the copies that a bypass takes.
pub const FULL_PERCENT: u8 = 90;
/// From this load on, a box has phones wait as long as they will before they hedge. At the usual pace they hedge every
/// wrong password, and every right one too once commits slow down. Gateways spread their calls before a box is so busy.
pub const BUSY_PERCENT: u8 = 70;

// Links to peers.

/// How many callers may be in the middle of a handshake.
pub const HANDSHAKES: usize = 128;
/// A handshake is a few wide-area round trips, so this allows for a lost packet or two.
pub const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(3);
/// Before a failed link is dialled again. It doubles.
pub const FIRST_BACKOFF: Duration = Duration::from_millis(50);
/// It stays short, so that a box that is back is linked at once.
pub const LONGEST_BACKOFF: Duration = Duration::from_millis(400);
/// How often the config is read again for the peers' addresses and the gateways.
pub const CONFIG_GLANCE: Duration = Duration::from_secs(1);
/// How often a box looks up the peers that call it, which matters only when its port is full.
pub const LOCATING_PAUSE: Duration = Duration::from_secs(10);
/// Between pings, which keep an idle link up and tell the time.
pub const PING_AFTER: Duration = Duration::from_secs(1);
/// Frames are gathered into one write until it is this large.
pub const WRITE_BYTES: usize = 64 << 10;
/// A box with fewer requests under way, but some, takes no naps. With so many, new ones wake it every few milliseconds.
pub const REQUESTS_TO_NAP: usize = 16;
/// With no more than this left to the kernel, a link that backs up shows in the time that a write
/// takes.
pub const KERNEL_UNSENT_BYTES: u32 = 16 << 10;
/// A write that takes this long shows that CUBIC is not keeping up, and moves a busy link to BBR.
pub const SLOW_WRITE: Duration = Duration::from_millis(30);
/// The first spell on BBR. A single burst, such as a follower's catching up, is over before BBR's
/// first pause.
pub const FIRST_SPELL: Duration = Duration::from_secs(8);
/// Even a path that stays lossy gives CUBIC another try this often.
pub const LONGEST_SPELL: Duration = Duration::from_secs(600);
/// If CUBIC fails again within this time, the next spell of BBR is twice as long.
pub const RELAPSE: Duration = Duration::from_secs(30);
/// A link is busy if it carried this much in its last `BUSY_SPAN`. Even a lossy path gives CUBIC
/// twice that.
pub const BUSY_BYTES: usize = 128 << 10;
/// Several wide-area round trips.
pub const BUSY_SPAN: Duration = Duration::from_millis(500);

const _: () = {
    // A stopping box ends the last request that came, and writes its answer, whatever `tick_ms` is.
    let draining = ms(LAST_ARRIVALS) + ms(LONGEST_WAIT_WHEN_LEAVING) + 2 * ms(DRAIN_POLL);
    assert!(draining < ms(STOP_PATIENCE) && ms(STOP_PATIENCE) + 1000 <= 5000);
    assert!(ms(TPM_PARTING) < 1000);
    // A successor that starts at once outwaits that stop.
    assert!(ms(STOP_PATIENCE) < ms(CHIP_PATIENCE));

    // One late ping does not end a link, nor make a right clock look wrong. Pings tell whole seconds.
    let fresh_for = ms(Tuning::USUAL.tick) * FRESH_CONTACT_TICKS as u128;
    assert!(2 * ms(PING_AFTER) < ms(PEER_SILENCE) && ms(PEER_SILENCE) < fresh_for);
    assert!(fresh_for + ms(PING_AFTER) + 1000 < ms(CLOCK_TOLERANCE));
    assert!(ms(FIRST_BACKOFF) <= ms(LONGEST_BACKOFF) && ms(FIRST_SPELL) <= ms(LONGEST_SPELL));
    assert!((KERNEL_UNSENT_BYTES as usize) < WRITE_BYTES && WRITE_BYTES < LINK_QUEUE_BYTES);

    // One read of pings is forgiven, and no pause is taken for the link's own silence.
    let idle_read = ms(IDLE_FRAME) * IDLE_AT_ONCE as u128;
    let longest_pause = idle_read * LINKS_OF_A_GATEWAY as u128
        + ms(REFUSED_CALL.saturating_mul(MAX_WAITING as u32));
    assert!(idle_read <= ms(IDLE_CREDIT) && longest_pause < SILENCE_S as u128 * 1000);
    // Gateways' links leave half of the port to handshakes.
    assert!(1 < LINKS_OF_A_GATEWAY && 2 * MAX_GATEWAYS * LINKS_OF_A_GATEWAY <= MAX_LINKS);
    // Junk that waits cannot take the places of calls that would come before it.
    assert!(2 * MAX_WAITING <= MAX_UNDER_WAY_IN_ALL);
    assert!(MIN_LINKS <= MAX_LINKS && MAX_OPEN_FILES < OWN_FILES);
};

const fn ms(time: Duration) -> u128 {
    time.as_millis()
}
