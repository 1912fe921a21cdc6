//! A host that asks twice. It is a program of its own, since taking a chip takes over the process.

#[path = "../../chip/src/tests/fixtures.rs"]
#[allow(dead_code)]
mod fixtures;

use std::io;

use hushvault_box::policy::Policy;
use hushvault_chip::{ChipError, HeldChip, random};
use hushvault_kernel::Tuning;
use hushvault_kernel::hardware::Disk;
use hushvault_ops::factory::Factory;
use hushvault_platform::Platform;
use tokio::net::{TcpListener, TcpStream};

use self::fixtures::{TestChip, membership};

struct Empty;

impl Disk for Empty {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(Vec::new())
    }

    fn read(&self, _: &str, _: u64, _: usize) -> io::Result<Vec<u8>> {
        Ok(Vec::new())
    }

    fn write(&mut self, _: &str, _: u64, _: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn sync(&mut self, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn remove(&mut self, _: &str) -> io::Result<()> {
        Ok(())
    }
}

#[tokio::test]
async fn a_process_takes_one_chip_which_asks_for_no_second_fleet_and_starts_one_vault() {
    let [chip, other] = [(); 2].map(|()| TestChip::new(&Factory::generate()));
    chip.hold()
        .unwrap()
        .join(membership(&[&chip]), None, false)
        .unwrap();
    let platform = Platform::take(&chip.path, None, None).unwrap();
    assert!(matches!(
        Platform::take(&other.path, None, None),
        Err(ChipError::Twice)
    ));

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let tcp = TcpStream::connect(listener.local_addr().unwrap()).await;
    let refusal = platform.ask_to_join(tcp.unwrap()).await.err().unwrap();
    assert_eq!(refusal.to_string(), ChipError::NotBlank.to_string());

    let start = || {
        platform
            .member()
            .unwrap()
            .start(|| Empty, false, Tuning::default(), Policy::default())
    };
    assert!(start().is_ok());
    assert!(matches!(start(), Err(ChipError::Twice)));
}
