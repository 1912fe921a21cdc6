//! What a ledger knows of the charter: the articles that its log has enacted.

use super::rulings::Ruling;
use super::{Fact, Ledger};
use crate::charter::amendment::{Article, InForce};
use crate::ledger::Committed;

/// An article, with the index of the entry that enacted it.
pub(crate) type Enacted = (u64, Article);

impl Ledger {
    pub(crate) fn enact(&mut self, article: Committed<Box<Article>>) -> Ruling {
        if self.in_force.allows(&article) {
            self.learn(Fact::Enacted(Box::new((self.through(), Article::clone(&article)))));
        }
        Ruling::Passed
    }

    pub(crate) fn in_force(&self) -> &InForce {
        &self.in_force
    }

    pub(crate) fn articles_through(&self, index: u64) -> impl Iterator<Item = &Article> {
        self.articles.iter().take_while(move |(at, _)| *at <= index).map(|(_, article)| article)
    }
}
