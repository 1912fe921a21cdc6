//! Elections, replication and swaps. A step that the rules forbid returns `None`.

use crate::fleet::{Acks, Fleet, Reign};
use crate::log::{Command, Entry, SEATS, Seat, Term, changes, position};
use crate::scope::{Flaw, Scope};

pub fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Fleet {
    /// A follower can hold a mere prefix of the era's copy, and empty nodes would elect it.
    pub fn may_campaign(&self, scope: &Scope, seat: Seat) -> bool {
        let node = &self.boxes[seat].node;
        let holds_the_copy =
            node.opened || node.log.iter().any(|entry| entry.term.era == node.term.era);
        (holds_the_copy || scope.has(Flaw::NoCampaignRule))
            && node
                .configuration()
                .seats(seat, self.boxes[seat].incarnation)
    }

    /// A whole successful election. The candidate is among `voters`.
    pub fn elect(&mut self, candidate: Seat, round: u8, voters: [bool; SEATS]) -> Option<()> {
        let node = &self.boxes[candidate].node;
        let (term, last) = (
            Term {
                era: node.term.era,
                round,
            },
            position(&node.log),
        );
        let votes = |seat: Seat, holder| voters[seat] && self.boxes[seat].incarnation == holder;
        require(node.configuration().has_quorum(votes))?;
        for seat in (0..SEATS).filter(|seat| voters[*seat]) {
            require(self.boxes[seat].node.term < term)?;
            if seat != candidate {
                self.hear(seat, term)?;
            }
            require(position(&self.boxes[seat].node.log) <= last)?;
        }
        self.boxes[candidate].node.term = term;
        self.lead(candidate);
        Some(())
    }

    pub fn lead(&mut self, leader: Seat) {
        let node = &mut self.boxes[leader].node;
        node.acks = Some(Acks::default());
        self.reigns.push(Reign {
            term: node.term,
            leader,
            founders: node.founders,
            log: node.log,
        });
        self.reigns.sort();
    }

    /// What any message does first.
    fn hear(&mut self, seat: Seat, term: Term) -> Option<()> {
        let hearer = &mut self.boxes[seat];
        require(term.era >= hearer.chip.era && term >= hearer.node.term)?;
        hearer.node.enter(term.era);
        hearer.node.term = term;
        hearer.node.acks = None;
        Some(())
    }

    pub fn propose(&mut self, leader: Seat, command: Command) -> Option<()> {
        match command {
            Command::Wrong(id) => {
                self.spent.tries += 1;
                self.spent.try_ids = self.spent.try_ids.max(id + 1);
            }
            Command::Right => self.spent.tries += 1,
            Command::BeginSwap(..) => self.spent.swaps += 1,
            Command::EndSwap => {}
        }
        let node = &mut self.boxes[leader].node;
        node.log.push(Entry {
            term: node.term,
            command,
        });
        let reign = self
            .reigns
            .iter_mut()
            .find(|reign| (reign.term, reign.leader) == (node.term, leader))?;
        reign.log = node.log;
        Some(())
    }

    /// A box receives the first `length` entries of a reign, however long ago they were sent.
    pub fn append(
        &mut self,
        scope: &Scope,
        follower: Seat,
        reign: &Reign,
        length: u8,
    ) -> Option<()> {
        self.hear(follower, reign.term)?;
        let sent = &reign.log[..length.into()];
        let node = &mut self.boxes[follower].node;
        node.founders = reign.founders;
        let matching = node
            .log
            .iter()
            .zip(sent)
            .take_while(|(own, sent)| own.term == sent.term)
            .count();
        if matching < sent.len() {
            node.log.truncate(matching);
            node.log.extend_from_slice(&sent[matching..]);
        }
        // A change is proposed only after the one before was applied, so it brings news of that commit.
        let known_committed = changes(sent, reign.term.era).count().saturating_sub(1);
        node.changes_applied = node.changes_applied.max(known_committed as u8);

        self.vouch(scope, follower, position(sent));
        let incarnation = usize::from(self.boxes[follower].incarnation);
        let leader = &mut self.boxes[reign.leader].node;
        if let Some(acks) = leader.acks.as_mut().filter(|_| leader.term == reign.term) {
            acks[follower][incarnation] = acks[follower][incarnation].max(length);
        }
        Some(())
    }

    /// The leader syncs and marks as late as it can, and only if it must count itself: the worst case.
    pub fn commit(&mut self, scope: &Scope, leader: Seat, length: u8) -> Option<()> {
        let own = &self.boxes[leader];
        let (term, acks, configuration) = (own.node.term, own.node.acks?, own.node.configuration());
        let log = own.node.log;
        let entries = &log[..length.into()];
        require(position(entries).term == term)?;
        let acked = |seat: Seat, holder| acks[seat][usize::from(holder)] >= length;
        if !configuration.has_quorum(acked) {
            let is_leader = |seat, holder| (seat, holder) == (leader, own.incarnation);
            require(
                configuration
                    .has_quorum(|seat, holder| acked(seat, holder) || is_leader(seat, holder)),
            )?;
            require(term.era >= own.chip.era)?;
            self.vouch(scope, leader, position(entries));
        }
        for (place, entry) in entries.iter().enumerate() {
            match self.committed.get(place) {
                Some((earlier, _)) => self.diverged |= earlier != entry,
                None => self.committed.push((*entry, term)),
            }
        }
        self.answers.give(scope, entries);
        Some(())
    }

    /// A change takes effect here, at any time after its commit, on the leader as on the others.
    pub fn apply_change(&mut self, seat: Seat) -> Option<()> {
        let node = &mut self.boxes[seat].node;
        let (place, _) = changes(&node.log, node.term.era).nth(node.changes_applied.into())?;
        require(self.committed.get(place)?.0 == node.log[place])?;
        node.changes_applied += 1;
        Some(())
    }
}
