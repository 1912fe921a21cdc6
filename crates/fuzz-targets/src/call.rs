//! What a gateway, or anyone who claims to be one, can send to a box.
//!
//! The envelopes are made again here from the protocol's description. The seeds show that they still agree.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::hkdf::{HKDF_SHA256, Salt};
use hpke::aead::AesGcm256;
use hpke::kdf::HkdfSha256;
use hpke::kem::XWing;
use hpke::{Deserializable, Kem, OpModeS, Serializable};
use hushvault_edge::envelope::TicketExt;
use hushvault_kernel::encode;
use hushvault_kernel::hardware::Chip;
use hushvault_link::handshake::{Challenge, LinkKey};
use hushvault_link::tags::Tags;
use hushvault_link::{self as link, ToBox};
use hushvault_protocol::EnrollmentId;
use hushvault_protocol::envelope::{Envelope, MAX_CALL, Ticket};
use hushvault_protocol::exchange::Offset;
use hushvault_protocol::moving::{Destination, Identity, Move, Notice, RecordName, Voucher};
use hushvault_protocol::reset::{ResetId, ResetSecret};
use hushvault_protocol::wire::{Aim, Finish, Link, Purpose, Reset, Try};

use crate::fleet::{ENROLLED, Fleet, KEYS, Reused, neighbours};
use crate::hardware::NumberedChip;
use crate::phone::{self, OLD_ROOT, predecessor, randomness};
use crate::{RAW, Target, tagged};

const PADDING: usize = 256;

/// The bytes of a link after its greeting: the tags, the frames, and the outside of each call.
#[derive(Default)]
pub struct Links;

fn tags() -> Tags {
    let (seat, nonce) = (0, [9; 32]);
    LinkKey::new([1; 32]).tags(&Challenge { seat, nonce })
}

const TAGGED: &[u8] = b"what the gateway sent";

impl Target for Links {
    fn seeds(&self) -> Vec<Vec<u8>> {
        let (mut ping, open) = (Vec::new(), phone::opening(0, Purpose::Status).bytes);
        link::write(&ToBox::Ping(7), &mut ping);
        let mut both = ping.clone();
        link::write(
            &ToBox::Call {
                number: 1,
                call: &open,
                report: Default::default(),
            },
            &mut both,
        );
        let (mut gateway, mut wire) = (tags(), Vec::new());
        TAGGED.chunks(9).for_each(|it| gateway.add(it, &mut wire));
        vec![ping, both, wire]
    }

    fn run(&mut self, mut input: &[u8]) -> bool {
        let mut believed = Vec::new();
        let has_tags = tags().check(&mut input.into(), &mut believed).is_ok();
        assert!(TAGGED.starts_with(&believed), "a tag was forged");
        let mut valid = has_tags && believed == TAGGED;
        while let Ok(frame) = link::read(&mut input) {
            valid = match frame {
                Some(ToBox::Call { call, .. }) => Envelope::of(call).is_some(),
                Some(ToBox::Ping(_)) => true,
                None => {
                    assert!(
                        input.len() < MAX_CALL + 64,
                        "the box would wait with a full buffer"
                    );
                    break;
                }
            };
        }
        valid
    }
}

/// One call to a live fleet. The first byte says whether the rest is a whole call, the inside of an `Open`, or
/// the inside of a `Finish` under one of the tickets.
pub struct Calls {
    fleet: Reused,
    fleets: usize,
    /// An exchange for each enrolled account, a write for one enrolled and one new, a reset, and a move for one enrolled and one new.
    tickets: Vec<Ticket>,
    /// The only whole calls that may open.
    genuine: [Vec<u8>; 2],
}

const LIFETIME: usize = 2000;
const OPEN: u8 = 1;
const FIRST_TICKET: u8 = 2;
/// This account is reset once its ticket has been issued, so calls under that ticket have lost a race.
const OVERTAKEN: u8 = 4;
const MOVERS: [u8; 2] = [5, ENROLLED + 1];

/// Every step, with the predecessor's true signatures.
fn moves(number: u8) -> [Finish; 9] {
    let (account, from, id) = (phone::account(number), predecessor(), EnrollmentId([1; 16]));
    let to = Destination::new(&KEYS.fleet(), Some(&id));
    let sign = |digest: [u8; 32]| NumberedChip::new(OLD_ROOT).sign(&digest).0;
    let voucher = Voucher {
        to,
        guesses_left: 7,
        signature: sign(Voucher::digest(&from.fleet, &account, to, 7)),
    };
    let lock = Notice {
        version: None,
        signature: sign(Notice::digest(&from.fleet, &account, None)),
    };
    let (version, record, secret) = (1, phone::record(number), None);
    let mut identity = Identity {
        version,
        record: RecordName([1; _]),
        copy: RecordName::NONE,
        signature: [0; _],
    };
    identity.signature = sign(identity.digest(&from.fleet, &account));
    [
        Move::Park {
            id,
            from,
            version,
            record,
        },
        Move::Ask,
        Move::Offer {
            from,
            identity,
            copy: Some((id, phone::record(number))),
        },
        Move::Identify(identity.record),
        Move::Inquire {
            from,
            record: identity.record,
            id,
            pepper_check: None,
        },
        Move::LeaveAs {
            version,
            record: identity.record,
            to,
            secret: ResetSecret::new([1; _]),
        },
        Move::Arrive { from, voucher },
        Move::Leave {
            version,
            to,
            secret,
        },
        Move::Tell { from, notice: lock },
    ]
    .map(|step| Finish::Move(account.clone(), step))
}

impl Default for Calls {
    fn default() -> Self {
        let mut fleet = Fleet::default();
        let exchanges = (0..ENROLLED).map(|number| (number, Purpose::Exchange));
        let openings = exchanges.chain([0, ENROLLED].map(|number| (number, Purpose::Write)));
        let tickets: Vec<_> = openings
            .chain([(3, Purpose::Reset)])
            .chain(MOVERS.map(|number| (number, Purpose::Move)))
            .map(|(number, purpose)| fleet.ticket(number, purpose))
            .collect();
        let finish = tickets[0].seal(&Finish::Try(phone::wrong_try(0)), [0; 16]);
        Self {
            fleet: Reused::default(),
            fleets: 0,
            tickets,
            genuine: [phone::opening(0, Purpose::Status).bytes, finish.bytes],
        }
    }
}

impl Target for Calls {
    fn seeds(&self) -> Vec<Vec<u8>> {
        let aimed = |number, aim| {
            Finish::Try(Try {
                aim,
                ..phone::wrong_try(number)
            })
        };
        let reset = || Reset {
            id: ResetId([1; 16]),
            secret: ResetSecret::new([1; 32]),
            record: phone::record(3),
        };
        let link = |number: u8| {
            let offset = || Offset::new([number; 32]);
            let memo = Finish::Memo(phone::wrong_try(number).share, offset());
            let memo = self.tickets[usize::from(number)].seal(&memo, [0; 16]).bytes;
            Link {
                memo,
                offset: offset(),
            }
        };
        let finishes = [
            (
                1,
                Finish::TryAfter(phone::wrong_try(1), vec![link(0), link(1)]),
            ),
            (
                2,
                Finish::AnchoredTry(phone::wrong_try(2), Offset::new([2; 32])),
            ),
            (0, aimed(0, Aim::Recover)),
            (1, aimed(1, Aim::Change(phone::record(1)))),
            (2, aimed(2, Aim::Erase)),
            (3, Finish::Reset(reset())),
            (OVERTAKEN, aimed(OVERTAKEN, Aim::RecoverAgain)),
            (
                OVERTAKEN,
                aimed(OVERTAKEN, Aim::Change(phone::record(OVERTAKEN))),
            ),
            (OVERTAKEN, Finish::Reset(reset())),
            (5, aimed(5, Aim::RecoverAgain)),
            (ENROLLED, phone::enrollment(0)),
            (ENROLLED, Finish::Delete),
            (ENROLLED + 1, phone::enrollment(ENROLLED)),
            (ENROLLED + 2, Finish::Reset(reset())),
        ];
        let opens = [
            Purpose::Exchange,
            Purpose::Write,
            Purpose::Status,
            Purpose::CurrentExchange,
            Purpose::Recall(phone::wrong_try(1).share),
            Purpose::RecallReset(reset().id),
            Purpose::Reset,
            Purpose::Whereabouts(predecessor()),
            Purpose::Move,
            Purpose::Origin,
            Purpose::Marks,
        ]
        .map(|purpose| phone::open(1, purpose));
        let movers = (ENROLLED + 3..).zip(MOVERS);
        let moves = movers.flat_map(|(ticket, number)| moves(number).map(|it| (ticket, it)));
        let finishes = finishes.into_iter().chain(moves);
        let whole = self.genuine.iter().map(|call| tagged(RAW, call));
        whole
            .chain(opens.map(|open| tagged(OPEN, encode(&open))))
            .chain(finishes.map(|(ticket, finish)| tagged(FIRST_TICKET + ticket, encode(&finish))))
            .collect()
    }

    fn run(&mut self, input: &[u8]) -> bool {
        let Some((&mode, rest)) = input.split_first() else {
            return false;
        };
        let mode = mode % (FIRST_TICKET + self.tickets.len() as u8);
        let call = match mode {
            RAW => rest.into(),
            OPEN => seal_open(rest),
            _ => seal_finish(&self.tickets[usize::from(mode - FIRST_TICKET)], rest),
        };
        let is_new = self.fleet.inputs.is_multiple_of(LIFETIME);
        let fleet = self.fleet.for_one_of(LIFETIME);
        if is_new {
            fleet.reset(OVERTAKEN, 0);
            self.fleets += 1;
            // Until its predecessor is gone, a fleet enrolls nobody.
            if self.fleets.is_multiple_of(2) {
                neighbours().into_iter().for_each(|it| fleet.amend(it));
            }
        }
        let ending = fleet.serve(&call).name;
        assert!(
            !matches!(ending, "key" | "changed"),
            "a call succeeded without its password: {ending}"
        );
        let opened = ending != "unreadable";
        let sound = if mode == RAW {
            self.genuine.contains(&call)
        } else {
            call.len() <= MAX_CALL
        };
        assert_eq!(
            opened, sound,
            "a call opens exactly if it was sealed and has not been changed"
        );
        opened && !matches!(ending, "invalid" | "denied")
            || mode > OPEN && postcard::from_bytes::<Finish>(rest).is_ok()
    }
}

fn padded(plain: &[u8]) -> Vec<u8> {
    let mut padded = plain.to_vec();
    padded.resize(plain.len().max(1).next_multiple_of(PADDING), 0);
    padded
}

fn seal_open(plain: &[u8]) -> Vec<u8> {
    let key = <XWing as Kem>::PublicKey::from_bytes(&KEYS.public_key().0).unwrap();
    let info = [b"hushvault v2 open", &KEYS.fleet().0[..]].concat();
    let (encapsulated, mut context) = hpke::setup_sender_with_rng::<AesGcm256, HkdfSha256, XWing>(
        &OpModeS::Base,
        &key,
        &info,
        &mut randomness(),
    )
    .unwrap();
    [
        &[1],
        &encapsulated.to_bytes()[..],
        &context.seal(&padded(plain), &[]).unwrap(),
    ]
    .concat()
}

fn seal_finish(ticket: &Ticket, plain: &[u8]) -> Vec<u8> {
    let (salt, mut sealed) = ([0; 16], padded(plain));
    let root = Salt::new(HKDF_SHA256, &salt).extract(ticket.key.expose());
    let key = UnboundKey::from(
        root.expand(&[b"hushvault v2 finish"], &AES_256_GCM_SIV)
            .unwrap(),
    );
    let (nonce, context) = (
        Nonce::assume_unique_for_key([0; 12]),
        Aad::from(&ticket.sealed.0),
    );
    LessSafeKey::new(key)
        .seal_in_place_append_tag(nonce, context, &mut sealed)
        .unwrap();
    [&[2], &ticket.sealed.0[..], &salt, &sealed].concat()
}
