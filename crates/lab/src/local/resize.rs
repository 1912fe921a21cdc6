//! `hushvault resize`: the operators' and custodians' parts in changing a running fleet's size.
//!
//! `up` owns the processes, so it is asked for each new layout. Every stage starts from what the folder and the fleet
//! show, so a run that was cut short can be repeated, with the same size or another.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use hushvault_kernel::Seat;
use hushvault_kernel::amendment::{InForce, Provision};
use hushvault_kernel::governance::SeatHolder;
use hushvault_kernel::seating::Target;
use hushvault_ops::factory::Factory;

use super::{GLANCE, LocalFleet, Options, Server, lock};
use crate::ceremony::{Ceremony, Progress, await_seats};
use crate::folder::{Folder, Layout, Member, Place};
use crate::{files, tpm};

/// For any one step. A new box copies the whole fleet's data in that time.
const PATIENCE: Duration = Duration::from_secs(600);

/// Returns how many boxes the fleet then has.
pub async fn resize(folder: &Folder, per_site: usize, show: impl Fn(&Progress)) -> Result<usize> {
    let (mut layout, shown) = (folder.layout()?, folder.path().display());
    let size = per_site.saturating_mul(layout.sites());
    ensure!(
        (1..=255).contains(&size),
        "a fleet needs 1 to 255 boxes, not {size}"
    );
    ensure!(
        lock(folder).is_err(),
        "no `hushvault up` runs the fleet in {shown}; start one first"
    );
    let only_one = fs::File::create(folder.path().join("resize.lock"))?;
    (only_one.try_lock().ok())
        .with_context(|| format!("another `resize` is at work in {shown}"))?;

    let in_force = folder.in_force().await?;
    let target = choose(folder, &mut layout, &in_force, per_site)?;
    if target != in_force.target {
        // The order comes first, so that one which is refused starts no box.
        folder.amend(Provision::Seats(target.clone())).await?;
    }
    ask_for(folder, &layout).await?;
    let serial = in_force.serial() + u32::from(target != in_force.target);
    await_seats(&folder.admins()?, (serial, &target), PATIENCE, show).await?;

    let mut layout = folder.layout()?;
    let is_vacant = |seat: &usize| target.get(*seat as Seat).is_none();
    layout.vacant = (0..layout.boxes.len()).filter(is_vacant).collect();
    ask_for(folder, &layout).await?;
    let added = in_force.charter.all_seats().map(usize::from);
    let (old, admins) = (Vec::from_iter(added), layout.admins());
    let new = layout.seats().into_iter().filter(|it| !old.contains(it));
    let deadline = Instant::now() + Ceremony::PATIENCE;
    while (join_all(new.clone().map(|seat| admins[seat].is_ready())).await).contains(&false) {
        ensure!(
            Instant::now() < deadline,
            "the seats have changed, but a new box is not ready; see `hushvault fleet status`"
        );
        tokio::time::sleep(GLANCE).await;
    }
    Ok(size)
}

/// Each site keeps its first seats. For each that it lacks, this makes a chip and adds a place to the layout.
fn choose(folder: &Folder, layout: &mut Layout, now: &InForce, per_site: usize) -> Result<Target> {
    let mut seats = now.target.0.clone();
    for site in 0..layout.sites() as u8 {
        let mut here = now.target.iter().filter(|(_, it)| it.site == site);
        let kept = here.by_ref().take(per_site).count();
        here.for_each(|(seat, _)| seats[usize::from(seat)] = None);
        for _ in kept..per_site {
            ensure!(
                !tpm::is_on_tpms(folder),
                "a local fleet on TPMs can only shrink"
            );
            let is_free = |seat: &Seat| {
                let is_chosen = seats.get(usize::from(*seat)).is_some_and(Option::is_some);
                let is_listed = layout.seats().contains(&usize::from(*seat));
                !is_chosen && !is_listed && now.target.get(*seat).is_none()
            };
            let seat = usize::from((0..Seat::MAX).find(is_free).context("no seat is free")?);
            fs::remove_dir_all(folder.home(seat)).ok();
            fs::create_dir_all(folder.disk(seat))?;
            let factory = Factory::load(&folder.path().join("factory.key"))?;
            let chip = factory.make_chip(&folder.chip(seat))?;
            seats.resize(seats.len().max(seat + 1), None);
            seats[seat] = Some(SeatHolder { site, chip });
        }
    }
    let target = Target(seats);
    // Those of an earlier order too, whose boxes may never have been started.
    let coming = now.target.iter().chain(target.iter());
    for (seat, SeatHolder { site, .. }) in coming.map(|(seat, it)| (usize::from(seat), it)) {
        let place = Place {
            site: site.into(),
            host: "127.0.0.1".into(),
            port: layout.boxes.get(seat).map_or(0, |it| it.port),
        };
        (layout.boxes).resize(layout.boxes.len().max(seat + 1), place.clone());
        layout.boxes[seat] = place;
        layout.vacant.remove(&seat);
    }
    Ok(target)
}

fn request_path(folder: &Folder) -> PathBuf {
    folder.path().join("next-layout.json")
}

async fn ask_for(folder: &Folder, layout: &Layout) -> Result<()> {
    files::publish(&request_path(folder), layout)?;
    while request_path(folder).exists() {
        ensure!(
            lock(folder).is_err(),
            "`hushvault up` has stopped; start it, and run this again"
        );
        tokio::time::sleep(GLANCE).await;
    }
    Ok(())
}

impl LocalFleet {
    /// Starts and stops boxes for a layout that was asked for. A removed box's chip and disk are destroyed.
    pub(super) async fn refit(&mut self, options: &Options) -> Result<()> {
        let request = request_path(&self.folder);
        if !request.exists() {
            return Ok(());
        }
        (self.arrangement).change(&self.folder, files::read(&request)?, options)?;
        let layout = &self.arrangement.layout;
        let is_gone = |one: &mut Server| layout.vacant.contains(&one.number);
        let gone = Vec::from_iter(self.boxes.extract_if(.., is_gone));
        join_all(gone.iter().map(Server::stop)).await;
        for seat in &layout.vacant {
            fs::remove_dir_all(self.folder.home(*seat)).ok();
        }
        for seat in layout.seats() {
            if let Err(at) = self.boxes.binary_search_by_key(&seat, |one| one.number) {
                let (member, place) = (Member::Box(seat), &layout.boxes[seat]);
                let started = Server::start(options, &self.folder, member, place, None)?;
                self.boxes.insert(at, started);
            }
        }
        self.publish_listings()?;
        Ok(fs::remove_file(request)?)
    }

    /// All but the boxes that a resizing has yet to seat or to stop.
    pub(super) async fn wanted_servers(&self) -> Result<impl Iterator<Item = &Server>> {
        let in_force = self.folder.in_force().await?;
        let stays = move |seat| {
            in_force.charter.site_of(seat).is_some() && !in_force.going().any(|it| it == seat)
        };
        Ok((self.servers()).filter(move |one| !one.member.is_box() || stays(one.number as Seat)))
    }
}
