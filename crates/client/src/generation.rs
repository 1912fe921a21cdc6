//! Generations of a name. A name never gets more than ten guesses, so whoever starts again after a lockout or a
//! deletion does so under the next generation's.

use crate::AccountId;

/// The last. A phone must ask after each earlier one.
pub const MAX_GENERATION: u32 = 99;
/// ASCII's unit separator.
const SEPARATOR: char = '\u{1f}';

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadGeneration {
    #[error("a generation must be a whole number from 0 to {MAX_GENERATION}")]
    Number,
    #[error("a name with generations must be 1 to 252 bytes long, and hold no U+001F")]
    Name,
    #[error("give the credentials of each earlier generation, the first one first")]
    Earlier,
    #[error(
        "the account service names a later generation, but an earlier one is neither locked nor deleted; type no password"
    )]
    Premature,
}

/// The name by which the fleet knows that generation. The first is the name itself.
///
/// This is for the account service. An app must get its name from `Client::name_in_generation`, which checks it.
pub fn unchecked_name(name: &str, generation: u32) -> Result<AccountId, BadGeneration> {
    // Otherwise one person's name could be a generation of another's.
    if !(1..=252).contains(&name.len()) || name.contains(SEPARATOR) {
        return Err(BadGeneration::Name);
    }
    let name = match generation {
        0 => name.into(),
        1..=MAX_GENERATION => format!("{name}{SEPARATOR}{generation}"),
        _ => return Err(BadGeneration::Number),
    };
    AccountId::new(name).map_err(|_| BadGeneration::Name)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_that_has_a_first_generation_has_them_all_and_none_is_anothers() {
        let name = |name: &str, generation| {
            unchecked_name(name, generation).map(|it| it.as_str().to_owned())
        };
        assert_eq!(name("ana", 0).unwrap(), "ana");
        assert_eq!(name("ana", 12).unwrap(), "ana\u{1f}12");
        assert_eq!(name(&"é".repeat(126), MAX_GENERATION).unwrap().len(), 255);
        assert_eq!(name("ana", MAX_GENERATION + 1), Err(BadGeneration::Number));
        for bad in ["", "ana\u{1f}12", &"a".repeat(253)] {
            assert_eq!(name(bad, 0), Err(BadGeneration::Name));
        }
    }
}
