//! The one way in to a host that runs the boot image. It keeps strangers out. No promise rests on it: the operator
//! may be the attacker, so [`Request`] is all that even he can ask for.

mod channel;

use bytes::Bytes;
use hushvault_protocol::secret_bytes;
use serde::{Deserialize, Serialize};

pub use channel::Channel;

pub const PORT: u16 = 7003;
/// What a config for the image must have as `chip`.
pub const CHIP_FILE: &str = "/data/chip/chip";
/// A boot partition holds three: the next, the current and the one before.
pub const MAX_IMAGE: usize = 40 << 20;

secret_bytes!(
    /// An operator's key to all of his hosts. No host has it.
    OperatorKey,
    32
);
secret_bytes!(
    /// The key to one host, in its `host.toml`.
    HostKey,
    32
);

impl OperatorKey {
    /// So one host's disk opens no other host, and a request that is led to another host is refused.
    pub fn for_host(&self, host: &str) -> HostKey {
        let mut hash = blake3::Hasher::new_derive_key("hushvault 1 host key");
        hash.update(self.expose()).update(host.as_bytes());
        HostKey::new(hash.finalize().into())
    }
}

/// Add variants only at the end, since the next release's tool must stage its image on this one.
#[derive(Serialize, Deserialize)]
pub enum Request {
    Status,
    /// The end of the last boot's log, and of this one's.
    Log,
    /// Replaces the box's config.
    Configure(String),
    /// Replaces the image that boots next.
    Stage(Bytes),
    /// Answered once the box and its keeper have ended. The host stays up.
    Stop,
    /// Likewise, and then it reboots. The chip's files stay in any case.
    Reboot {
        empty_disk: bool,
    },
    /// From now on, refuse any config that lists this gateway's id.
    Revoke([u8; 32]),
}

/// A refusal says why.
pub type Answer = Result<String, String>;

/// Whether these bytes are the whole of a Linux that firmware can start. A host that is given less never comes back.
pub fn is_whole_image(image: &[u8]) -> bool {
    // By Linux's boot protocol: the sectors of its setup code, and the rest in units of 16 bytes.
    let Some([sectors, _, _, a, b, c, d]) = image.get(0x1f1..0x1f8) else {
        return false;
    };
    let length =
        (u64::from(*sectors) + 1) * 512 + u64::from(u32::from_le_bytes([*a, *b, *c, *d])) * 16;
    image.starts_with(b"MZ")
        && image.get(0x202..0x206) == Some(b"HdrS")
        && (length..=MAX_IMAGE as u64).contains(&(image.len() as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_image_that_is_cut_short_or_is_another_file_is_not_whole() {
        let mut image = vec![0; 2 * 512 + 16];
        image[..2].copy_from_slice(b"MZ");
        image[0x202..0x206].copy_from_slice(b"HdrS");
        (image[0x1f1], image[0x1f4]) = (1, 1);
        assert!(is_whole_image(&image));
        assert!((0..image.len()).all(|length| !is_whole_image(&image[..length])));
        image[0] = 0x7f;
        assert!(!is_whole_image(&image));
    }
}
