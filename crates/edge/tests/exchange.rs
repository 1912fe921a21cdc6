//! The exchange against another implementation, and against the attacks that it was written to stop.

use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{RistrettoPoint, Scalar};
use hushvault_edge::exchange::Prover;
use hushvault_edge::password::{BackupKey, Stretched};
use hushvault_protocol::exchange::*;
use hushvault_protocol::fleet::{BadStretching, Stretching};
use hushvault_protocol::{AccountId, FleetId};
use pakery_spake2plus::{Spake2PlusCiphersuite, Spake2PlusError};
use sha2::{Digest, Sha256, Sha512};

struct Suite;

impl Spake2PlusCiphersuite for Suite {
    type Group = pakery_crypto::Ristretto255Group;
    type Hash = pakery_crypto::Sha256Hash;
    type Kdf = pakery_crypto::HkdfSha256;
    type Mac = pakery_crypto::HmacSha256;

    const NH: usize = 32;
    const M_BYTES: &'static [u8] = &pakery_crypto::SPAKE2_M_COMPRESSED;
    const N_BYTES: &'static [u8] = &pakery_crypto::SPAKE2_N_COMPRESSED;
}

fn binding() -> Binding {
    Binding {
        fleet: FleetId([1; 32]),
        account: AccountId::new("ana").unwrap(),
    }
}

fn stretch(text: &str) -> Stretched {
    Stretched::from_output(&Sha256::digest(text).into())
}

fn w0(password: &Stretched) -> Scalar {
    Scalar::from_bytes_mod_order(*password.verifier().expose().first_chunk().unwrap())
}

fn typed(password: &Stretched) -> Prover {
    Prover::new(password.clone(), &rand::random())
}

fn open(password: &Stretched) -> BoxExchange {
    BoxExchange::open(password.verifier(), &rand::random())
}

fn expected(at_box: &BoxExchange, client: Share) -> Proof {
    at_box.finish(&binding(), &client).unwrap().0
}

/// Whether a client that believes `believed`, sends `share` and proves as `typed` makes the expected proof.
fn proofs_match(believed: &Binding, enrolled: &Stretched, share: Share, typed: &Prover) -> bool {
    let at_box = open(enrolled);
    expected(&at_box, share).expose() == typed.prove(believed, &at_box.share()).unwrap().1.expose()
}

/// The other implementation's box: its share, its proof, and the state that checks the client's proof.
fn their_box(
    password: &Stretched,
    client: &Share,
    entropy: &[u8; 64],
) -> Result<(Vec<u8>, Vec<u8>, pakery_spake2plus::VerifierState), Spake2PlusError> {
    let Binding { fleet, account } = binding();
    pakery_spake2plus::Verifier::<Suite>::start_with_scalar(
        &client.0,
        &w0(password),
        &password.verifier().expose()[32..],
        &Scalar::from_bytes_mod_order_wide(entropy),
        b"hushvault v1 exchange",
        account.as_str().as_bytes(),
        &fleet.0,
    )
}

#[test]
fn both_sides_agree_with_pakery_spake2plus() {
    for round in 0..100 {
        let (password, entropy) = (stretch(&format!("pw-{round}")), rand::random());
        let typed = typed(&password);
        let share = typed.share();
        let at_box = BoxExchange::open(password.verifier(), &entropy);
        let box_share = at_box.share();
        let (_, proof) = typed.prove(&binding(), &box_share).unwrap();
        let (expected, reply) = at_box.finish(&binding(), &share).unwrap();

        let (their_share, their_proof, theirs) = their_box(&password, &share, &entropy).unwrap();
        assert_eq!(their_share, box_share.0);
        assert_eq!(
            their_proof,
            reply.release(&WrappedKey::new([0; 48])).0.expose()
        );
        assert_eq!(expected.expose(), proof.expose());
        assert!(theirs.finish(proof.expose()).is_ok());
    }
}

#[test]
fn only_the_right_password_for_the_same_fleet_and_account_makes_the_expected_proof() {
    let enrolled = stretch("plum-tree-41");
    let (right, wrong) = (typed(&enrolled), typed(&stretch("plum-tree-14")));
    let matches =
        |believed, typed: &Prover| proofs_match(&believed, &enrolled, typed.share(), typed);
    assert!(matches(binding(), &right));
    assert!(!matches(binding(), &wrong));
    assert!(!matches(
        Binding {
            fleet: FleetId([9; 32]),
            ..binding()
        },
        &right
    ));
    assert!(!matches(
        Binding {
            account: AccountId::new("bo").unwrap(),
            ..binding()
        },
        &right
    ));
}

#[test]
fn a_share_serves_any_number_of_retries_but_only_its_own_password() {
    let (enrolled, entropy) = (stretch("plum-tree-41"), rand::random());
    let (right, wrong) = (
        Prover::new(enrolled.clone(), &entropy),
        Prover::new(stretch("plum-tree-14"), &entropy),
    );
    assert!((0..3).all(|_| proofs_match(&binding(), &enrolled, right.share(), &right)));
    assert!(!proofs_match(&binding(), &enrolled, wrong.share(), &right));
}

#[test]
fn a_share_that_cancels_the_mask_gets_no_free_verdict() {
    let enrolled = stretch("8351");
    let m = CompressedRistretto(pakery_crypto::SPAKE2_M_COMPRESSED)
        .decompress()
        .unwrap();
    for guess in ["8350", "8351", "8352"] {
        let probe = Share((m * w0(&stretch(guess))).compress().0);
        // The probe is real: a box that refuses the identity gives the password away.
        assert_eq!(
            their_box(&enrolled, &probe, &rand::random()).is_err(),
            guess == "8351"
        );
        expected(&open(&enrolled), probe);
    }
}

/// `Z` and `V` share one inversion. If a zero in it spoilt `V`, the proof would not depend on `w1`.
#[test]
fn the_identity_does_not_spoil_the_point_that_is_encoded_with_it() {
    let v = RistrettoPoint::mul_base(&w0(&stretch("8351")));
    let encoded = RistrettoPoint::double_and_compress_batch(&[v - v, v]);
    assert_eq!(encoded, [v - v, v + v].map(|point| point.compress()));
}

#[test]
fn whether_a_share_is_refused_depends_on_the_share_alone() {
    let passwords = [stretch("one"), stretch("another")];
    let random = (0..200).map(|_| rand::random());
    for share in [[0; 32], [0xff; 32]].into_iter().chain(random).map(Share) {
        let is_sound = CompressedRistretto(share.0).decompress().is_some() && share.0 != [0; 32];
        for password in &passwords {
            assert_eq!(open(password).finish(&binding(), &share).is_ok(), is_sound);
        }
    }
}

#[test]
fn m_and_n_come_from_hashing() {
    for (label, point) in [
        ("M SPAKE2 ristretto255", Suite::M_BYTES),
        ("N SPAKE2 ristretto255", Suite::N_BYTES),
    ] {
        let hashed = RistrettoPoint::from_uniform_bytes(&Sha512::digest(label).into());
        assert_eq!(hashed.compress().0, point);
    }
}

#[test]
fn a_replayed_finish_does_not_match_another_share_of_the_box() {
    let password = stretch("plum-tree-41");
    let typed = typed(&password);
    let (_, proof) = typed.prove(&binding(), &open(&password).share()).unwrap();
    assert_ne!(
        expected(&open(&password), typed.share()).expose(),
        proof.expose()
    );
}

#[test]
fn the_client_takes_no_key_without_the_boxs_proof_and_an_intact_parcel() {
    let password = stretch("plum-tree-41");
    for (spoil_proof, spoil_parcel) in [(0, 0), (1, 0), (0, 1)] {
        let typed = typed(&password);
        let at_box = open(&password);
        let (client, _) = typed.prove(&binding(), &at_box.share()).unwrap();
        let (proof, parcel) = at_box
            .finish(&binding(), &typed.share())
            .unwrap()
            .1
            .release(&WrappedKey::new([4; 48]));
        let proof = Proof::new(proof.expose().map(|byte| byte ^ spoil_proof));
        let parcel = Parcel::new(parcel.expose().map(|byte| byte ^ spoil_parcel));
        assert_eq!(
            client.open(&proof, &parcel).is_ok(),
            spoil_proof + spoil_parcel == 0
        );
    }
}

#[test]
fn a_verifier_with_a_bad_scalar_or_point_fails_validation() {
    let good = stretch("plum-tree-41").verifier();
    assert_eq!(good.validate(), Ok(()));
    for half in [0..32, 32..64] {
        let mut bytes = *good.expose();
        bytes[half].fill(0xff);
        assert_eq!(Verifier::new(bytes).validate(), Err(BadPoint));
    }
}

#[test]
fn two_keys_wrapped_under_one_password_share_no_keystream() {
    let password = stretch("plum-tree-41");
    let [zeros, ones] = [0, 1].map(|byte| password.wrap(&BackupKey::new([byte; 32])));
    assert_ne!(
        zeros.expose().map(|byte| byte ^ 1)[..32],
        ones.expose()[..32]
    );
    assert!(stretch("plum-tree-14").unwrap(&ones).is_err());
}

#[test]
fn a_cost_that_argon2id_or_the_machine_cannot_bear_is_an_error() {
    for (memory_kib, passes, lanes) in [
        (0, 1, 1),
        (8, 0, 1),
        (8, 1, 0),
        (u32::MAX, 1, 1),
        (8, 1, u32::MAX),
    ] {
        assert_eq!(
            Stretching {
                memory_kib,
                passes,
                lanes
            }
            .validate(),
            Err(BadStretching)
        );
    }
}

/// Two libraries that named one record differently could evict each other's copy.
#[test]
fn a_parked_record_has_the_names_of_the_specification() {
    use hushvault_protocol::moving::Destination;
    let binding = Binding {
        fleet: FleetId([2; 32]),
        account: AccountId::new("ana").unwrap(),
    };
    let id = BackupKey::new([1; 32]).parking_id(&binding, 258);
    assert_eq!(hex::encode(id.0), "96da8226de4e904173edf8c72798b532");
    assert_eq!(
        hex::encode(Destination::new(&binding.fleet, Some(&id)).0),
        "de610e8b7472e088876c2f89ef68554f"
    );
}
