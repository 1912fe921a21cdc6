//! The founders' choice of a pepper, and the keeping of its secret.

use anyhow::{Result, bail};
use hushvault_client::pepper::PepperFingerprint;
use hushvault_ops::ceremony::KeyKind;

const WITH: &str = "With a pepper, whoever breaks a box can test no password unless they also break the account service. \
    But if the pepper secret is lost, every backup key is lost with it, and the secret can never be changed.";
const WITHOUT: &str = "With no pepper there is no such secret to lose. But whoever breaks any one box, in any year, \
    can test passwords without limit, and so gets most backup keys.";

/// It has no default, since either risk is for the life of the fleet.
#[derive(clap::Args)]
#[group(id = "pepper_choice", multiple = false)]
pub struct Choice {
    #[arg(long, value_name = "FINGERPRINT", value_parser = fingerprint)]
    #[arg(help = format!("What `make pepper` printed. {WITH}"))]
    pepper: Option<PepperFingerprint>,
    #[arg(long, help = WITHOUT)]
    no_pepper: bool,
}

impl Choice {
    /// Tells the founders what their choice risks.
    pub fn made(&self) -> Result<Option<PepperFingerprint>> {
        match self.pepper {
            Some(_) => eprintln!("{WITH}"),
            None if self.no_pepper => eprintln!("{WITHOUT}"),
            None => bail!(
                "choose for the life of the fleet.\n  --pepper FINGERPRINT: {WITH}\n  --no-pepper: {WITHOUT}"
            ),
        }
        Ok(self.pepper)
    }
}

fn fingerprint(text: &str) -> Result<PepperFingerprint> {
    KeyKind::Pepper.parse(text).map(PepperFingerprint)
}
