//! Which cores each box and gateway may use, and which are left for the load.

use anyhow::{Result, ensure};

use crate::folder::{Layout, Member};
use crate::machine;

#[derive(Clone, Debug, PartialEq)]
pub struct Pins {
    boxes: Vec<Vec<usize>>,
    gateways: Vec<Vec<usize>>,
    pub rest: Vec<usize>,
}

impl Pins {
    /// Deals out this thread's cores: so many to each box, and so many to each gateway. With 0.5, two share a core.
    pub fn new(layout: &Layout, box_cores: f64, gateway_cores: f64) -> Result<Self> {
        Self::among(&machine::allowed_cores()?, layout, box_cores, gateway_cores)
    }

    fn among(cores: &[usize], layout: &Layout, box_cores: f64, gateway_cores: f64) -> Result<Self> {
        let mut rest = cores;
        let mut deal = |servers: usize, each: f64| {
            ensure!(
                each > 0.0 && (each <= 0.5 || each.fract() == 0.0),
                "{each} is no number of cores; give a whole number, or a share such as 0.5 or 0.33"
            );
            let (width, sharing) = (each.ceil() as usize, (each.recip().round() as usize).max(1));
            let needed = servers.div_ceil(sharing).saturating_mul(width);
            ensure!(
                needed < rest.len(),
                "{} cores are too few for {} boxes of {box_cores}, {} gateways of {gateway_cores}, and one for the load",
                cores.len(),
                layout.boxes.len(),
                layout.gateways.len()
            );
            let theirs;
            (theirs, rest) = rest.split_at(needed);
            let of = |number: usize| theirs[number / sharing * width..][..width].to_vec();
            Ok((0..servers).map(of).collect())
        };
        Ok(Self {
            boxes: deal(layout.boxes.len(), box_cores)?,
            gateways: deal(layout.gateways.len(), gateway_cores)?,
            rest: rest.into(),
        })
    }

    pub fn of(&self, member: Member) -> &[usize] {
        match member {
            Member::Box(number) => &self.boxes[number],
            Member::Gateway(number) => &self.gateways[number],
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pins(box_cores: f64, gateway_cores: f64) -> Result<Pins> {
        let layout = Layout::on_loopback(3, 1, 1)?;
        Pins::among(&[1, 2, 3, 4, 6, 7, 8, 9], &layout, box_cores, gateway_cores)
    }

    #[test]
    fn servers_get_cores_of_their_own_or_share_one_and_the_load_gets_the_rest() {
        let pins = pins(2.0, 0.33).unwrap();
        assert_eq!(pins.boxes, [[1, 2], [3, 4], [6, 7]]);
        assert_eq!((pins.gateways, pins.rest), (vec![vec![8]; 3], vec![9]));
    }

    #[test]
    fn cores_that_cannot_be_dealt_are_refused() {
        for (each, why) in [
            (2.0, "too few"),
            (1e30, "too few"),
            (0.0, "no number"),
            (1.5, "no number"),
            (f64::NAN, "no number"),
        ] {
            let error = pins(each, 0.5).unwrap_err().to_string();
            assert!(error.contains(why), "{error}");
        }
    }
}
