//! What a hostile operator does to the files of a disk.

use super::dice::Dice;
use super::hardware::Image;

/// Flips a bit, zeroes or moves a stretch, cuts a file short or deletes it, a few times over.
pub fn damage(image: &mut Image, dice: &mut Dice) {
    for _ in 0..dice.within(1..=4) {
        let Some(name) = dice.sample(image.keys().cloned(), 1).pop() else {
            return;
        };
        let mut file = image.remove(&name).unwrap_or_default();
        if file.is_empty() {
            continue;
        }
        let from = dice.below(file.len());
        let to = dice.within(from..=file.len());
        match dice.below(6) {
            0 | 1 => file[from] ^= 1 << dice.below(8),
            2 => file[from..to].fill(0),
            3 => file.copy_within(from..to, 0),
            4 => file.truncate(from),
            _ => continue,
        }
        image.insert(name, file);
    }
}

/// Mixes in files, or halves of files, from another time or another box, sometimes under the wrong name.
pub fn splice(image: &mut Image, other: &Image, dice: &mut Dice) {
    for (name, theirs) in other {
        let misnamed = if dice.chance(0.1) {
            dice.sample(image.keys().cloned(), 1).pop()
        } else {
            None
        };
        let seam = match dice.below(3) {
            0 => continue,
            1 => 0,
            _ => dice.within(0..=theirs.len()),
        };
        let ours = image
            .entry(misnamed.unwrap_or_else(|| name.clone()))
            .or_default();
        ours.resize(seam, 0);
        ours.extend_from_slice(&theirs[seam..]);
    }
}
