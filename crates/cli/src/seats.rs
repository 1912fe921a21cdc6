//! `hushvault order propose seats`.

use anyhow::{Context, Result, bail};
use hushvault_kernel::Seat;
use hushvault_kernel::governance::{PublicKey, SeatHolder};
use hushvault_kernel::seating::Target;
use hushvault_ops::admin::Admins;
use hushvault_ops::ceremony::Reseating;

use crate::make::chip_key;

/// Each takes a list, separated by commas, and may be given again.
#[derive(clap::Args)]
#[group(required = true)]
pub struct Changes {
    /// Give a vacant seat a site and a chip. Its number is the box's place in `peers`.
    #[arg(long, value_name = "SEAT:SITE:CHIP", value_delimiter = ',', value_parser = addition)]
    add: Vec<(Seat, SeatHolder)>,
    /// Take these seats' votes away.
    #[arg(long, value_name = "SEAT", value_delimiter = ',')]
    remove: Vec<Seat>,
    /// Give a seat to a new chip. The old one serves until the new one is there.
    #[arg(long, value_name = "SEAT:CHIP", value_delimiter = ',', value_parser = replacement)]
    replace: Vec<(Seat, PublicKey)>,
    /// Put a seat in another site.
    #[arg(long = "move", value_name = "SEAT:SITE", value_delimiter = ',', value_parser = relocation)]
    moves: Vec<(Seat, u8)>,
    /// Drop what is left of the last such order, and start from the seats as they are.
    #[arg(long)]
    from_here: bool,
}

impl Changes {
    pub async fn target(self, admins: &Admins) -> Result<Target> {
        let mut seats = Reseating::of(admins, self.from_here).await?;
        for (seat, holder) in self.add {
            seats.add(seat, holder)?;
        }
        for (seat, chip) in self.replace {
            seats.replace(seat, chip)?;
        }
        for (seat, site) in self.moves {
            seats.holder(seat)?.site = site;
        }
        for seat in self.remove {
            seats.remove(seat)?;
        }
        Ok(seats.target)
    }
}

fn number_and_rest(text: &str) -> Result<(u8, &str)> {
    let Some((number, rest)) = text.split_once(':') else {
        bail!("its parts must be separated by colons")
    };
    Ok((self::number(number)?, rest))
}

fn number(text: &str) -> Result<u8> {
    let number = text.trim().parse().ok().filter(|it| *it < u8::MAX);
    number.context("seats and sites are numbered from 0 to 254")
}

fn addition(text: &str) -> Result<(Seat, SeatHolder)> {
    let (seat, rest) = number_and_rest(text)?;
    let (site, chip) = replacement(rest)?;
    Ok((seat, SeatHolder { site, chip }))
}

fn replacement(text: &str) -> Result<(Seat, PublicKey)> {
    let (seat, chip) = number_and_rest(text)?;
    Ok((seat, chip_key(chip)?))
}

fn relocation(text: &str) -> Result<(Seat, u8)> {
    let (seat, site) = number_and_rest(text)?;
    Ok((seat, number(site)?))
}
