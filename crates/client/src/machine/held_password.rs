//! One password of a request, and whether it has been stretched on the terms of its record.

use crate::password::Terms;
use crate::{Field, Password, Secret, Stretched, Stretching};

pub struct HeldPassword {
    /// Kept to the end of the request, since the record may turn out to have other terms.
    typed: Option<Password>,
    pub stretched: Option<(Terms, Stretched)>,
}

/// What stands between an operation and its attempt.
pub enum Need {
    Nothing,
    Stretch(Field, Password, Terms),
    /// The caller stretched the password itself, on other terms than the record's.
    Impossible,
    /// The text must not be tried on a record with this spelling. This is the reason for `invalid`.
    OtherText(&'static str),
}

impl HeldPassword {
    pub fn new(secret: Secret, fleet_cost: Stretching) -> Self {
        match secret {
            Secret::Typed(typed) => Self {
                typed: Some(typed),
                stretched: None,
            },
            Secret::Stretched(password) => Self {
                typed: None,
                stretched: Some((Terms::new(fleet_cost), password)),
            },
        }
    }

    /// Most passwords have the same bytes in both spellings, and so are stretched once whichever the record has.
    pub fn need(&mut self, field: Field, terms: Terms) -> Need {
        if let Some(reason) = self.typed.as_ref().and_then(|it| it.flaw(terms.spelling)) {
            return Need::OtherText(reason);
        }
        if let Some((held, stretched)) = &mut self.stretched {
            let has_same_text = match &self.typed {
                Some(typed) => typed.spelt(held.spelling) == typed.spelt(terms.spelling),
                None => stretched.only_for.is_none_or(|it| it == terms.spelling),
            };
            if has_same_text && held.cost == terms.cost {
                *held = terms;
                return Need::Nothing;
            }
        }
        (self.typed.clone()).map_or(Need::Impossible, |typed| Need::Stretch(field, typed, terms))
    }
}
