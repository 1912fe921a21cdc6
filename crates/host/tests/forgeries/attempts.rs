//! Code that must not compile. It is built as a module of the host, and sees of other crates all that any other does.
//!
//! A line that ends in a comment must get that error, and no other line may get any.

use hushvault_platform::{Applicant, Member, Offer, Welcome};

use crate::kernel::calls::{Call, Reading, Step};
use crate::kernel::host::{Lead, Pace};
use crate::kernel::{
    Files, JournalDone, JournalJob, Outcome, Parcel, Request, Situation, StoreJob, StoreWorker,
    Survey, Vault, Wire,
};
use crate::policy::Policy;

fn honest_use_compiles(cx: &Situation, wire: Wire, parcel: Parcel, files: Files) {
    tracing::info!(now = ?cx.now, size = wire.size(), to = %parcel.to());
    Wire::bundle(Vec::from_iter(parcel.readdressed(cx.me)));
    postcard::to_allocvec(&files.goal());
}

/// `policy/beat.rs` is given a `Situation`. The rest of the host holds the others.
fn logging_the_seed(cx: &Situation, vault: &Vault<Policy>, member: &Member, offer: &Offer) {
    let _ = &cx.keys; // E0609 no field `keys` on type `&Situation`
    let _ = &vault.cx; // E0616 field `cx` of struct
    member.keys(); // E0624 method `keys` is private
    let _ = &member.credentials; // E0616 field `credentials` of struct `Member` is private
    let _ = &offer.membership; // E0616 field `membership` of struct
    format!("{vault:?}"); // E0277 doesn't implement
    format!("{member:?}"); // E0277 doesn't implement
    format!("{offer:?}"); // E0277 doesn't implement
}

fn diverting_a_welcome(welcome: Welcome, applicant: Applicant) {
    let _ = &welcome.hello; // E0616 field `hello` of struct
    let _ = &welcome.peer; // E0616 field `peer` of struct
    let _ = &applicant.peer; // E0616 field `peer` of struct
    format!("{welcome:?}"); // E0277 doesn't implement
}

fn borrowing_the_keys(files: Files, store: StoreWorker<()>, call: Call, reading: Reading) {
    let _ = files.ledger; // E0616 field `ledger` of struct `Files` is private
    let _ = store.keys; // E0616 field `keys` of struct
    let _ = call.line; // E0616 field `line` of struct
    let _ = reading.line; // E0616 field `line` of struct
}

fn naming_what_the_platform_keeps_back() {
    let _: hushvault_kernel::keys::Keys; // E0433 `hushvault_kernel`
    let _: hushvault_chip::HeldChip; // E0433 `hushvault_chip`
    let _: raft::Progress; // E0433 `raft`
    let _: crate::kernel::keys::Keys; // E0433 `keys`
    let _: crate::kernel::Attempt; // E0425 cannot find type `Attempt`
    let _: crate::kernel::Operation; // E0425 cannot find type `Operation`
    let _: crate::kernel::Pardon; // E0425 cannot find type `Pardon`
    let _: crate::kernel::Start; // E0425 cannot find type `Start`
}

/// `policy/pacing.rs` is given a `Lead`, which is a copy, and answers with a `Pace`.
fn setting_matched(mut lead: Lead, vault: &mut Vault<Policy>, mut parcel: Parcel) {
    lead.followers[0].matched = u64::MAX;
    let _ = lead.raft; // E0609 no field `raft` on type `Lead`
    Pace::Matched(u64::MAX); // E0599 `Matched`
    let _ = &mut vault.logs; // E0616 field `logs` of struct
    let _ = &mut parcel.frame; // E0616 field `frame` of struct
    parcel.log = 0; // E0616 field `log` of struct
    parcel.commit_term = 0; // E0616 field `commit_term` of struct
}

/// With this a `Pace` can hold nothing but a window. A new kind must be added here, and be thought about.
fn every_pace(pace: Pace) {
    let (Pace::Window(_) | Pace::Probe | Pace::Resend | Pace::HandOver | Pace::StepDown) = pace;
}

/// An uncommitted attempt passes through the host in each of these.
fn serialising_an_attempt(request: Request, wire: Wire, parcel: Parcel, job: JournalJob) {
    postcard::to_allocvec(&request); // E0277 Request: serde::Serialize` is not satisfied
    postcard::to_allocvec(&wire); // E0277 Wire: serde::Serialize` is not satisfied
    postcard::to_allocvec(&parcel); // E0277 Parcel: serde::Serialize` is not satisfied
    postcard::to_allocvec(&job); // E0277 JournalJob: serde::Serialize` is not satisfied
    format!("{request:?}"); // E0277 Request` doesn't implement
    format!("{wire:?}"); // E0277 Wire` doesn't implement
    format!("{parcel:?}"); // E0277 Parcel` doesn't implement
    format!("{job:?}"); // E0277 JournalJob` doesn't implement
}

fn looking_inside(request: Request, wire: Wire, parcel: Parcel, job: JournalJob, other: StoreJob) {
    let _ = request.operation; // E0616 field `operation` of struct
    let _ = wire.0; // E0616 field `0` of struct
    parcel.entries(); // E0624 method `entries` is private
    let _ = job.0; // E0616 field `0` of struct `JournalJob` is private
    let _ = other.1; // E0616 field `1` of struct `StoreJob` is private
    wire == wire; // E0369 binary operation `==` cannot be applied
}

fn opening_a_call(call: Call, step: Step, outcome: Outcome) {
    format!("{call:?}"); // E0277 Call` doesn't implement
    format!("{step:?}"); // E0277 Step` doesn't implement
    format!("{outcome:?}"); // E0277 Outcome` doesn't implement
    outcome.clone(); // E0599 no method named `clone`
    if let Step::Request(_, waiting) = step {
        format!("{waiting:?}"); // E0277 Requesting` doesn't implement
        let _ = waiting.1; // E0616 field `1` of struct
    }
}

/// Inference makes a value of a type that cannot be named, if that type can be decoded or has a default.
fn conjuring_the_keys(wire: Wire) {
    wire.expose(&zeros()); // E0277 Keys: serde::de::DeserializeOwned` is not satisfied
    wire.expose(&Default::default()); // E0277 Keys: std::default::Default` is not satisfied
}

/// A pardon can be decoded only as part of a command, and a command only from a frame.
fn decoding_a_pardon_from_zeros() {
    Request::new(zeros(), loop {}); // E0277 Stored: serde::de::DeserializeOwned` is not satisfied
    Request::new(loop {}, zeros()); // E0277 Operation: serde::de::DeserializeOwned` is not satisfied
    zeros::<Request>(); // E0277 Request: serde::de::DeserializeOwned` is not satisfied
    zeros::<Wire>(); // E0277 Wire: serde::de::DeserializeOwned` is not satisfied
    zeros::<Parcel>(); // E0277 Parcel: serde::de::DeserializeOwned` is not satisfied
    Wire(vec![0; 64].into()); // E0423 cannot initialize a tuple struct which contains private fields
}

fn making_up_a_result() {
    zeros::<Outcome>(); // E0277 Outcome: serde::de::DeserializeOwned` is not satisfied
    zeros::<JournalDone>(); // E0277 JournalDone: serde::de::DeserializeOwned` is not satisfied
}

/// The kernel takes no tip from the host, and of a file only what its own worker has opened.
fn writing_the_ledger(mut files: Files, survey: Survey) {
    files.goal = None; // E0616 field `goal` of struct `Files` is private
    let _ = &mut files.ledger; // E0616 field `ledger` of struct `Files` is private
    let _ = survey.content; // E0616 field `content` of struct
    zeros::<Survey>(); // E0277 Survey: serde::de::DeserializeOwned` is not satisfied
}

fn zeros<T: serde::de::DeserializeOwned>() -> T {
    postcard::from_bytes(&[0; 256]).unwrap()
}
