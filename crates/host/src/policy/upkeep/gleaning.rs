//! Shows the kernel every page of a peer's segments for one partition, without storing them. That is how it gets single
//! records from release 0.2.0.

use std::time::Duration;

use crate::kernel::segments::{Name, PAGE};
use crate::kernel::{Files, Seat};
use crate::policy::context::Context;
use crate::policy::messages::{LogMessage, Pages};
use crate::policy::tuning::REPLY_TICKS;

pub(super) struct Gleaning {
    pub peer: Seat,
    /// The last is being read, from this page.
    names: Vec<Name>,
    page: u64,
    asked_at: Option<Duration>,
    has_failed: bool,
}

impl Gleaning {
    pub fn new(peer: Seat, names: Vec<Name>) -> Self {
        Self {
            peer,
            names,
            page: 0,
            asked_at: None,
            has_failed: false,
        }
    }

    /// Once it is over, says whether every page has come. A peer that is silent is asked again in the next round.
    pub fn poll(&mut self, cx: &mut Context) -> Option<bool> {
        let Some(name) = self.names.last() else {
            return Some(true);
        };
        if self.has_failed || self.asked_at.is_some_and(|at| !cx.within(REPLY_TICKS, at)) {
            return Some(false);
        }
        if self.asked_at.is_none() && !cx.store_is_busy(name.log.into()) {
            // Two requests overlap by a page, so that only a file that is gone or unreadable gives no bytes.
            let (file, first, count) = (name.to_string(), self.page, cx.tuning.chunk_pages.max(2));
            cx.say(
                self.peer,
                name.log.into(),
                LogMessage::Get(Pages { file, first, count }),
            );
            self.asked_at = Some(cx.now);
        }
        None
    }

    /// `None` if the peer was busy.
    pub fn got(
        &mut self,
        cx: &mut Context,
        files: &mut Files,
        pages: &Pages,
        bytes: Option<&[u8]>,
    ) {
        let is_asked = |it: &&Name| pages.first == self.page && pages.file == it.to_string();
        let Some(&name) = self.names.last().filter(is_asked) else {
            return;
        };
        let Some((_, bytes)) = self.asked_at.take().zip(bytes) else {
            return;
        };
        let job = files.glean(name, self.page, bytes.to_vec());
        self.has_failed = bytes.is_empty() || job.is_none();
        cx.queue(job);
        let count = cx.tuning.chunk_pages.max(2);
        if bytes.len() >= count as usize * PAGE {
            self.page += count - 1;
        } else if !self.has_failed {
            self.names.pop();
            self.page = 0;
        }
    }
}
