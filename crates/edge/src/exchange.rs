//! The phone's side of the password exchange. The box's side and the transcript are in `hushvault-protocol`.

use curve25519_dalek::Scalar;
use hushvault_protocol::arithmetic::encode_doubles;
use hushvault_protocol::exchange::{
    Agreed, BadPoint, Binding, M, N, Offset, Parcel, Proof, Share, Transcript, WrappedKey,
};
use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

use crate::password::{Stretched, unseal};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the box could not prove that it holds this account's record")]
pub struct BadReply;

/// One typed password. Every retry sends its one share, and that is how the fleet knows them for one guess:
/// nobody can finish an exchange from the same share with two passwords.
pub struct Prover {
    password: Stretched,
    x: Zeroizing<Scalar>,
    share: Share,
    #[cfg(feature = "load-tests")]
    order: Option<std::sync::Arc<crate::shortcuts::Order>>,
}

impl Prover {
    pub fn new(password: Stretched, entropy: &[u8; 64]) -> Self {
        #[cfg(feature = "load-tests")]
        if let Some((x, share)) = password.shortcut.as_ref().map(|it| it.share()) {
            let (x, order) = (x.into(), None);
            return Self {
                password,
                x,
                share,
                order,
            };
        }
        let x = Zeroizing::new(Scalar::from_bytes_mod_order_wide(entropy));
        Self {
            share: M.share(&x, &password.w0),
            password,
            x,
            #[cfg(feature = "load-tests")]
            order: None,
        }
    }

    pub fn share(&self) -> Share {
        self.share
    }

    /// With `stored` this gives `x`, so it must only ever be sealed.
    pub fn offset_from(&self, stored: &[u8; 32]) -> Offset {
        Offset::new((*self.x - Scalar::from_bytes_mod_order(*stored)).to_bytes())
    }

    pub fn password(&self) -> &Stretched {
        &self.password
    }

    /// Whether a password with a shortcut has just joined a batch. Its proof is cheaper once others have joined too.
    #[cfg(feature = "load-tests")]
    pub fn joins_a_batch(&mut self, box_share: &Share) -> bool {
        let has_joined = self.order.as_ref().is_some_and(|it| it.is_for(box_share));
        let Some(shortcut) = self.password.shortcut.as_ref().filter(|_| !has_joined) else {
            return false;
        };
        self.order = Some(shortcut.order(box_share, &self.x, &self.password.w1));
        true
    }

    /// Answers a box's share with the client's proof.
    ///
    /// Whoever chose `box_share` can test one password against the proof, and nobody would count it. So answer
    /// only a share that came sealed from the fleet, and only a few for each try.
    pub fn prove(
        &self,
        binding: &Binding,
        box_share: &Share,
    ) -> Result<(ClientExchange, Proof), BadPoint> {
        let transcript = Transcript {
            binding,
            client_share: &self.share,
            box_share,
            z_and_v: &*self.z_and_v(box_share)?,
            w0: &self.password.w0,
        };
        let (proof, agreed) = transcript.conclude();
        Ok((ClientExchange(agreed), proof))
    }

    fn z_and_v(&self, box_share: &Share) -> Result<Zeroizing<[[u8; 32]; 2]>, BadPoint> {
        #[cfg(feature = "load-tests")]
        if let Some(shortcut) = &self.password.shortcut {
            let order = (self.order.clone().filter(|it| it.is_for(box_share)))
                .unwrap_or_else(|| shortcut.order(box_share, &self.x, &self.password.w1));
            return order.collect().map(Zeroizing::new);
        }
        let unmasked = Zeroizing::new(N.remove(box_share, &self.password.w0)?);
        Ok(encode_doubles(Zeroizing::new(
            [&*self.x, &self.password.w1].map(|it| *unmasked * it.div_by_2()),
        )))
    }
}

/// The client's side, after it has made its proof.
pub struct ClientExchange(Agreed);

impl ClientExchange {
    /// Checks the box's proof, then opens its parcel.
    pub fn open(self, box_proof: &Proof, parcel: &Parcel) -> Result<WrappedKey, BadReply> {
        if !bool::from(self.0.box_proof.expose().ct_eq(box_proof.expose())) {
            return Err(BadReply);
        }
        unseal(&self.0.key, parcel.expose())
            .map(WrappedKey::new)
            .ok_or(BadReply)
    }
}
