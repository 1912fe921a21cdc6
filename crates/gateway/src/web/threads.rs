//! The threads that serve phones by HTTP.
//!
//! Waking a thread costs more than a request. So each has its own listeners and connections, which no other thread
//! takes over, and works in rounds as the pump does.

use std::io;
use std::net::SocketAddr;
use std::thread;
use std::time::Duration;

use tokio::runtime::{Builder, Handle};

use super::{Door, listen, save_packets};

/// A thread that has run out of work lets more gather for this long.
const ROUND: Duration = Duration::from_millis(1);

pub struct Threads(Vec<Handle>);

impl Threads {
    /// They last as long as the process.
    pub fn start(count: usize) -> io::Result<Self> {
        let start = |_| {
            let runtime = Builder::new_current_thread()
                .on_thread_park(|| thread::sleep(ROUND))
                .enable_all()
                .build()?;
            let handle = runtime.handle().clone();
            thread::Builder::new()
                .name("web".into())
                .spawn(move || runtime.block_on(std::future::pending::<()>()))?;
            Ok(handle)
        };
        (0..count).map(start).collect::<io::Result<_>>().map(Self)
    }

    /// The kernel spreads new connections over the threads.
    pub fn open(&self, door: &Door, address: SocketAddr) -> io::Result<()> {
        // Shared listeners would not notice that another gateway has the port.
        drop(listen(address, false)?);
        for thread in &self.0 {
            let _in_its_runtime = thread.enter();
            let listener = listen(address, true)?;
            save_packets(&listener)?;
            thread.spawn(door.clone().serve(listener));
        }
        Ok(())
    }
}
