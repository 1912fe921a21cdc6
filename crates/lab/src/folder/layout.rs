//! Where a fleet's boxes and gateways listen, and the configs that follow from it.

use std::collections::BTreeSet;
use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::ops::Range;

use anyhow::{Result, ensure};
use hushvault_link::dial::VACANT;
use hushvault_map::{LONGEST_RTT_MS, Map};
use hushvault_protocol::fleet::Gateway;
use serde::{Deserialize, Serialize};

use super::gateways::{CERTIFICATE, KEY, LINK_KEY, PASS_SECRETS};
use crate::admin::Admin;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Layout {
    /// The round trip that boxes and gateways add between any two sites. It is 0 where the distance is real, or uneven.
    pub rtt_ms: u64,
    /// Round trips that differ from one another. The lab's relay adds them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub uneven: Option<Map>,
    /// By seat. The founders' are sorted by site.
    pub boxes: Vec<Place>,
    /// Those of them that a resizing has removed.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub vacant: BTreeSet<usize>,
    /// Sorted by site.
    pub gateways: Vec<Place>,
}

/// One of a fleet's processes, by its number in the layout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Member {
    Box(usize),
    Gateway(usize),
}

/// Three ports in a row. Calls come in on `port`, and the operator uses the third. The second is for a box's
/// peers, or for plain HTTP to a gateway on loopback.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Place {
    pub site: usize,
    pub host: String,
    pub port: u16,
}

impl Place {
    pub const PORTS: u16 = 3;

    /// At a box, for gateways' links. At a gateway, for HTTPS and datagrams.
    pub fn calls(&self) -> String {
        format!("{}:{}", self.host, self.port)
    }

    pub fn peers(&self) -> String {
        format!("{}:{}", self.host, self.port + 1)
    }

    pub fn admin(&self) -> Admin {
        Admin(format!("{}:{}", self.host, self.port + 2))
    }

    /// What `fleet.json` says of a gateway in this place.
    pub fn gateway(&self) -> Gateway {
        Gateway {
            url: format!("https://{}", self.calls()),
            datagrams: Some(self.calls()),
            addresses: Vec::new(),
        }
    }

    /// The same for a browser on this machine.
    pub fn plain_gateway(&self) -> Gateway {
        Gateway {
            url: format!("http://{}", self.listen(1)),
            datagrams: None,
            addresses: Vec::new(),
        }
    }

    pub fn is_local(&self) -> bool {
        self.host
            .parse::<Ipv4Addr>()
            .is_ok_and(|ip| ip.is_loopback())
    }

    /// The port has no login, so it is only on the address by which the operator knows the host, or else on loopback.
    pub fn listen_admin(&self) -> SocketAddr {
        let known = self.admin().0.to_socket_addrs().ok();
        let first = known.and_then(|mut all| all.find(|it| !it.ip().is_unspecified()));
        first.unwrap_or((Ipv4Addr::LOCALHOST, self.port + 2).into())
    }

    fn listen(&self, offset: u16) -> SocketAddr {
        let ip: IpAddr = match self.host.parse() {
            Ok(loopback) if self.is_local() => loopback,
            _ if self.host.starts_with('[') => Ipv6Addr::UNSPECIFIED.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        };
        SocketAddr::new(ip, self.port + offset)
    }
}

impl Layout {
    /// One process for each host of each site. A host that is named again gets the next ports.
    pub fn of_hosts(
        boxes: &[Vec<String>],
        gateways: &[Vec<String>],
        first_port: u16,
    ) -> Result<Self> {
        ensure!(
            boxes.len() == gateways.len(),
            "name the gateways of each of the {} sites",
            boxes.len()
        );
        let mut places: Vec<Place> = Vec::new();
        for (site, hosts) in boxes.iter().enumerate().chain(gateways.iter().enumerate()) {
            for host in hosts {
                let earlier = places.iter().rfind(|place| place.host == *host);
                let port = earlier.map_or(first_port, |place| place.port + Place::PORTS);
                ensure!(
                    port > 0 && port.checked_add(Place::PORTS).is_some(),
                    "{host} needs more ports than there are from {first_port}"
                );
                places.push(Place {
                    site,
                    host: host.clone(),
                    port,
                });
            }
        }
        let gateways = places.split_off(boxes.iter().map(Vec::len).sum());
        Ok(Self {
            rtt_ms: 0,
            uneven: None,
            boxes: places,
            vacant: BTreeSet::new(),
            gateways,
        })
    }

    /// It has no ports yet. A local fleet takes free ones each time that it starts.
    pub fn on_loopback(
        sites: usize,
        boxes_per_site: usize,
        gateways_per_site: usize,
    ) -> Result<Self> {
        let places = |name: &str, per_site: usize| {
            let count = sites.saturating_mul(per_site);
            ensure!(
                (1..=255).contains(&count),
                "a fleet needs 1 to 255 {name}, not {count}"
            );
            let place = |number| Place {
                site: number / per_site,
                host: "127.0.0.1".into(),
                port: 0,
            };
            Ok((0..count).map(place).collect())
        };
        let boxes = places("boxes", boxes_per_site)?;
        Ok(Self {
            rtt_ms: 0,
            uneven: None,
            boxes,
            vacant: BTreeSet::new(),
            gateways: places("gateways", gateways_per_site)?,
        })
    }

    /// The distances that the lab adds.
    pub fn map(&self) -> Map {
        let even = || Map::even(self.sites(), self.rtt_ms);
        self.uneven.clone().unwrap_or_else(even)
    }

    pub fn set_map(&mut self, map: Map) -> Result<()> {
        let (mapped, sites) = (map.sites(), self.sites());
        ensure!(
            mapped == sites,
            "the map has {mapped} sites, but the fleet has {sites}"
        );
        ensure!(
            map.longest_ms() <= LONGEST_RTT_MS,
            "the round trip can be at most {LONGEST_RTT_MS} ms"
        );
        (self.rtt_ms, self.uneven) = match map.shortest_ms() == map.longest_ms() {
            true => (map.longest_ms(), None),
            false => (0, Some(map)),
        };
        Ok(())
    }

    pub fn sites(&self) -> usize {
        (self.boxes.iter().map(|place| place.site + 1).max()).unwrap_or(0)
    }

    /// Those that have a box.
    pub fn seats(&self) -> Vec<usize> {
        Vec::from_iter((0..self.boxes.len()).filter(|seat| !self.vacant.contains(seat)))
    }

    fn addresses(&self, of: fn(&Place) -> String) -> Vec<String> {
        let address = |(seat, place)| match self.vacant.contains(&seat) {
            true => VACANT.into(),
            false => of(place),
        };
        self.boxes.iter().enumerate().map(address).collect()
    }

    /// The boxes, and then the gateways.
    pub fn members(&self) -> impl Iterator<Item = Member> + use<> {
        (self.seats().into_iter())
            .map(Member::Box)
            .chain((0..self.gateways.len()).map(Member::Gateway))
    }

    pub fn members_in(&self, site: usize) -> Vec<Member> {
        self.members()
            .filter(|member| self.place(*member).site == site)
            .collect()
    }

    pub fn place(&self, member: Member) -> &Place {
        match member {
            Member::Box(number) => &self.boxes[number],
            Member::Gateway(number) => &self.gateways[number],
        }
    }

    pub fn boxes_in(&self, sites: Range<usize>) -> Range<usize> {
        numbers_in(&self.boxes, sites)
    }

    pub fn gateways_in(&self, site: usize) -> Range<usize> {
        numbers_in(&self.gateways, site..site + 1)
    }

    /// Of the boxes.
    pub fn admins(&self) -> Vec<Admin> {
        let addresses = self.addresses(|place| place.admin().0);
        addresses.into_iter().map(Admin).collect()
    }

    /// The config of one box, with paths that start from its own folder.
    pub fn config(&self, number: usize) -> hushvault_box::Config {
        let at = |offset| self.boxes[number].listen(offset);
        hushvault_box::Config {
            chip: "chip".into(),
            chip_key: None,
            disk: "disk".into(),
            fleet: None,
            founders: None,
            peers: self.addresses(Place::peers),
            gateways: Vec::new(),
            tick_ms: None,
            batch_ms: None,
            relays: None,
            rebuild_mb_s: None,
            workers: None,
            sweep_s: None,
            site_delay_ms: (self.rtt_ms > 0).then_some(self.rtt_ms.div_ceil(2)),
            listen: hushvault_box::Listen {
                gateways: at(0),
                peers: at(1),
                admin: self.boxes[number].listen_admin(),
            },
            tpm: None,
        }
    }

    /// The config of one gateway, likewise.
    pub fn gateway_config(&self, number: usize) -> hushvault_gateway::Config {
        let place = &self.gateways[number];
        let (calls, admin) = (Some(place.listen(0)), place.listen_admin());
        let http = place.is_local().then(|| place.listen(1));
        hushvault_gateway::Config {
            site: u8::try_from(place.site).unwrap_or(u8::MAX),
            boxes: self.addresses(Place::calls),
            link_key: LINK_KEY.into(),
            pass_secrets: PASS_SECRETS.into(),
            fleet_file: Some("signed-fleet.json".into()),
            site_delay_ms: self.rtt_ms.div_ceil(2),
            workers: None,
            listen: hushvault_gateway::Listen {
                https: calls,
                http,
                datagrams: calls,
                admin,
            },
            tls: Some(hushvault_gateway::Tls {
                certificate: CERTIFICATE.into(),
                key: KEY.into(),
            }),
        }
    }

    /// The gateways by site, as `fleet.json` lists them.
    pub fn gateways_by_site(&self) -> Vec<Vec<Gateway>> {
        self.gateways_by_site_as(Place::gateway)
    }

    pub fn gateways_by_site_as(&self, gateway: fn(&Place) -> Gateway) -> Vec<Vec<Gateway>> {
        let of_site = |site| {
            self.gateways[self.gateways_in(site)]
                .iter()
                .map(gateway)
                .collect()
        };
        (0..self.sites()).map(of_site).collect()
    }
}

fn numbers_in(places: &[Place], sites: Range<usize>) -> Range<usize> {
    let first_of = |site| places.partition_point(|place| place.site < site);
    first_of(sites.start)..first_of(sites.end)
}

impl Member {
    pub fn is_box(self) -> bool {
        matches!(self, Self::Box(_))
    }

    pub fn number(self) -> usize {
        let (Self::Box(number) | Self::Gateway(number)) = self;
        number
    }
}

impl fmt::Display for Member {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{} {}",
            if self.is_box() { "box" } else { "gateway" },
            self.number()
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// See `journal/bugs/admin-ports-on-every-address.md`.
    #[test]
    fn an_admin_port_is_laid_out_on_its_hosts_one_address() {
        for (host, address) in [
            ("192.0.2.1", "192.0.2.1"),
            ("[2001:db8::1]", "2001:db8::1"),
            ("0.0.0.0", "127.0.0.1"),
        ] {
            let hosts = [vec![host.to_owned()]];
            let layout = Layout::of_hosts(&hosts, &hosts, 7000).unwrap();
            for admin in [
                layout.config(0).listen.admin,
                layout.gateway_config(0).listen.admin,
            ] {
                assert_eq!(admin.ip().to_string(), address);
            }
        }
    }
}
