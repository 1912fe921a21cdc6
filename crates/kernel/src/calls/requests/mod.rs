//! Requests: what this box's own callers have asked, on its way through the logs.
//!
//! Each kind has its own file, and says there what it does next. This file does the waiting.
//!
//! A right try needs one commit, in the lane that is led in this site: one wide-area round trip. A wrong try
//! goes on to be tallied in the account's home log.
//!
//! A right try must still report every wrong one that anybody has been told of: see [`horizons`]. That waiting falls
//! on wrong tries, which take three round trips.
//!
//! Nothing here reads a disk. A request brings what its call has read, and each step lays memory over that.
//!
//! A host can keep its box ignorant of a retired issuer, or hold a call or a batch back until then. So a request ends as
//! soon as any ledger here has retired its issuer, and a log voids what was proposed before the box had seen it do so.
//! Tokens and tickets that have expired end likewise, whatever the host's clock says: see [`dating`].

mod closing;
mod dating;
mod deleting;
mod enrolling;
mod forgetting;
mod horizons;
mod lanes;
mod moving;
mod reading;
mod refilling;
mod resetting;
mod settling;
mod tallying;
#[cfg(test)]
mod tests;
mod trying;
mod turns;

use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;
use std::sync::Arc;
use std::time::Duration;

use hushvault_protocol::Version;
use hushvault_protocol::token::Denial;
use hushvault_protocol::wire::{self, Hint};

pub(crate) use self::closing::Closing;
pub(crate) use self::dating::Grant;
use self::dating::Witnesses;
pub(crate) use self::forgetting::Forgetting;
use self::forgetting::{fence_a_lockout, may_lack_locks, relock_late};
use self::horizons::{CatchingUp, Decided, Queues};
use self::lanes::{is_fenced, quick_sites, report_fence, settle};
pub(crate) use self::moving::{Asked, Moving, name_a_copy};
pub use self::reading::Read;
pub(crate) use self::refilling::Refilling;
pub(crate) use self::resetting::Resetting;
pub(crate) use self::trying::{Recovering, Writing};
use crate::base::hardware::Position;
use crate::base::tuning::PATIENCE_TICKS;
use crate::base::{LOGS, RequestId};
use crate::calls::OpeningId;
use crate::consensus::context::host::Effect;
use crate::consensus::context::{Context, Decision, Receipt};
use crate::consensus::raft::Reach;
use crate::consensus::replica::{Logs, Replica, Rulings};
use crate::governance::amendment::InForce;
use crate::governance::keys::{AccountHash, TryId};
use crate::ledger::Ledger;
use crate::ledger::command::{Command, Enrollment, Matched, Milestone};
use crate::ledger::funds::Funds;
use crate::ledger::head::Head;
use crate::ledger::rows::Found;
use crate::ledger::rulings::{Known, KnownBy, NoRecord, Ruling};
use crate::store::Stored;

/// From a call to the vault.
pub struct Request {
    pub(crate) account: AccountHash,
    /// From the disk or a ticket.
    stored: Arc<Stored>,
    pub(crate) operation: Operation,
    pub(crate) receipt: Receipt,
    /// The one in which its ticket was judged. A reopening may be a rollback, which reuses versions.
    pub(crate) opening: Option<Arc<OpeningId>>,
    pub(crate) grant: Option<Grant>,
    /// As its ticket has them.
    pub(crate) funds: Funds,
    /// It is a write whose ticket came with its turn, or a recovery that has lost to a write before.
    pub(crate) goes_first: bool,
    /// It is an `open` that has met a change which was not yet settled, or a `finish` under the ticket of one.
    pub(crate) has_waited: bool,
    /// It has asked for a place in line, or for a rest.
    has_asked: bool,
    /// It is a barrier, and home stood here when it passed.
    passed_at: Option<u64>,
    /// It is a try that only repeats another.
    retyped: Option<KnownBy>,
}

impl Request {
    /// A host cannot call this, since the platform does not export `Operation`, and it cannot be decoded.
    pub fn new(stored: Stored, operation: Operation) -> (Self, Receipt) {
        let is_asked = stored.write.map(|(id, _)| id) == operation.write();
        assert!(is_asked, "a write that is done would be charged as a guess");
        let receipt = Receipt::default();
        let request = Self {
            account: stored.account,
            stored: Arc::new(stored),
            operation,
            receipt: receipt.clone(),
            opening: None,
            grant: None,
            funds: Funds::Unstated,
            goes_first: false,
            has_waited: false,
            has_asked: false,
            passed_at: None,
            retyped: None,
        };
        (request, receipt)
    }

    /// One for each log: the status of an account that nobody has.
    pub fn barriers() -> [(Self, Receipt); LOGS] {
        std::array::from_fn(|log| {
            let stored = unused(log, Position::GENESIS);
            Self::new(stored, Operation::Read(Read::Barrier))
        })
    }

    fn is_retired(&self, in_force: &InForce) -> bool {
        (self.grant).is_some_and(|it| !in_force.charter.issuers.includes(it.date.issuer))
    }

    /// Each command that rests on a token is proposed by a request that then waits for it in this log.
    fn waits_in(&self, log: &mut Replica) {
        if let Some(grant) = self.grant {
            log.proposer.expire_by(grant.expiry);
        }
    }

    /// Before memory drops any change that it lacks.
    fn renew_read(&mut self, logs: &Logs) {
        let home = &logs[self.account.home()].ledger;
        if home.is_ageing(&self.stored)
            && let Some(renewed) = home.renewed(&self.stored)
        {
            self.stored = Arc::new(renewed);
        }
    }

    pub(crate) fn end(self, cx: &mut Context, request_id: RequestId, decision: Decision) {
        cx.tell(Effect::Outcome(request_id, self.receipt.decide(decision)));
    }
}

/// It needs no read, at any time.
pub(crate) fn unused(log: usize, as_of: Position) -> Stored {
    Stored {
        account: AccountHash::unused(log),
        as_of,
        row: None,
        write: None,
    }
}

#[derive(Clone)]
pub enum Operation {
    Read(Read),
    Enroll(Enrollment),
    Recover(Recovering),
    Write(Writing),
    Reset(Resetting),
    Delete,
    Move(Moving),
}

impl Operation {
    /// The id that may be of a write which is done.
    pub(crate) fn write(&self) -> Option<TryId> {
        match self {
            Self::Read(Read::Recall(id) | Read::Fate(id)) => Some(*id),
            Self::Read(_) | Self::Delete | Self::Move(_) => None,
            Self::Enroll(enrollment) => Some(enrollment.id),
            Self::Recover(_) | Self::Write(_) => Some(self.attempt()?.try_id),
            Self::Reset(resetting) => Some(resetting.id),
        }
    }

    fn begin(&self, scene: &mut Scene) -> Next {
        if may_lack_locks(scene.logs, scene.account.home())
            || relock_late(scene.cx, scene.logs, &scene.head)
        {
            return Next::Defer;
        }
        report_fence(scene.cx, scene.logs, &scene.head);
        match self {
            Self::Read(read) => read.begin(scene),
            Self::Enroll(enrollment) => enrolling::begin(enrollment, scene),
            Self::Recover(recovering) => recovering.begin(scene),
            Self::Write(writing) => writing.begin(scene),
            Self::Reset(resetting) => resetting.begin(scene),
            Self::Delete => deleting::begin(scene),
            Self::Move(_) => scene.barrier_at_home(),
        }
    }
}

/// What a request does next.
enum Next {
    /// Wait for the command or barrier that it has just proposed in this log.
    Await(usize),
    /// The password is right. Wait until this box has reached that lane's horizon.
    CatchUp { lane: usize, matched: Matched },
    /// The change to this version is under way. Help to finish it, and then look again.
    Settle(Version),
    /// It is another's turn. Look again at the next tick.
    Queue,
    /// Begin again at the next tick.
    Defer,
    /// Answer, once every lane has heard of all the wrong tries that the answer may show.
    Decide(Decision),
    /// Answer now. This is only for what shows nothing of the count.
    Reply(Decision),
}

impl From<wire::Answer> for Next {
    fn from(answer: wire::Answer) -> Self {
        Self::Decide(Decision::Answer(answer))
    }
}

impl From<NoRecord> for Next {
    fn from(why: NoRecord) -> Self {
        match why {
            NoRecord::NoAccount => wire::Answer::NoAccount.into(),
            NoRecord::Locked => wire::Answer::Locked.into(),
            NoRecord::Unsettled(version) => Self::Settle(version),
        }
    }
}

impl From<Known> for Next {
    fn from(known: Known) -> Self {
        match known {
            Known::Wrong { guesses_left } => wire::Answer::Wrong { guesses_left }.into(),
            Known::Changed => wire::Answer::Changed.into(),
            Known::Superseded => wire::Answer::Again.into(),
            Known::NoRecord(why) => why.into(),
        }
    }
}

/// One request's view of the box.
struct Scene<'a> {
    cx: &'a mut Context,
    logs: &'a mut Logs,
    request_id: RequestId,
    account: AccountHash,
    /// No ledger moves while there is a scene.
    head: Head,
    stored: Arc<Stored>,
    funds: Funds,
    goes_first: bool,
    has_waited: bool,
    has_asked: bool,
    passed_at: Option<u64>,
}

impl<'a> Scene<'a> {
    /// `None` if the account must be read again.
    fn new(
        cx: &'a mut Context,
        logs: &'a mut Logs,
        request_id: RequestId,
        of: &Request,
    ) -> Option<Self> {
        Some(Self {
            head: logs[of.account.home()].ledger.head_from(&of.stored)?,
            cx,
            logs,
            request_id,
            account: of.account,
            stored: of.stored.clone(),
            funds: of.funds,
            goes_first: of.goes_first,
            has_waited: of.has_waited,
            has_asked: of.has_asked,
            passed_at: of.passed_at,
        })
    }

    /// A decision that brings the latest record.
    fn with_record(&self, decide: impl FnOnce(Box<Found>) -> Decision) -> Decision {
        let Some(mut found) = self.home().found(&self.head, &self.stored) else {
            return Decision::Hint(Hint::GaveUp);
        };
        found.quick_sites = quick_sites(self.cx, self.logs, &self.head);
        decide(found)
    }

    fn home(&self) -> &Ledger {
        &self.logs[self.account.home()].ledger
    }

    /// Only for a request that has seen a commit of its own at home, since an older ledger may lack a new enrollment.
    ///
    /// If the record was erased, this answers `no_account` in place of `again`. After `again` the phone would open
    /// a new exchange, and no answer to an open can tell it what became of the finish that it has already sent.
    fn afresh(&self, known: Known) -> Next {
        match (known, self.head.in_force()) {
            (Known::Superseded, Err(gone @ NoRecord::NoAccount)) => gone.into(),
            (known, _) => known.into(),
        }
    }

    /// Home has ruled that there is no room for this enrollment or deletion.
    fn found_no_room(&self) -> Next {
        match self.funds {
            Funds::Round(_) => wire::Answer::Barred.into(),
            _ => wire::Answer::AllowanceSpent.into(),
        }
    }

    fn barrier_at_home(&mut self) -> Next {
        self.logs[self.account.home()]
            .proposer
            .barrier(Some(self.request_id));
        Next::Await(self.account.home())
    }

    fn propose_at_home(&mut self, command: Command) -> Next {
        let home = &mut self.logs[self.account.home()].proposer;
        home.commit_with(self.cx, Some(self.request_id), (command, &self.head));
        Next::Await(self.account.home())
    }
}

/// It is kept small, since the map moves its neighbours at each step.
struct Open {
    request: Box<Request>,
    since: Duration,
    stage: Stage,
}

/// What a request waits for: after [`Next::Await`], [`Next::Settle`] or [`Next::Queue`], [`Next::CatchUp`] and [`Next::Decide`].
enum Stage {
    Awaiting(usize),
    CatchingUp(Box<CatchingUp>),
    Decided(Box<Decided>),
}

#[derive(Default)]
pub(crate) struct Requests {
    open: BTreeMap<RequestId, Open>,
    catching_up: Queues,
    decided: Queues,
    /// For each home log, those that help to settle a change, and where the log stood when they last looked.
    settling: [(BTreeSet<RequestId>, Position); LOGS],
    /// Those of them that have yet to see all its fences.
    fencing: BTreeMap<RequestId, Milestone>,
    /// Those that wait in line, or to begin again. Each has its home log, and the ruling that it goes on from.
    queued: BTreeMap<RequestId, (usize, Ruling)>,
    /// The last amendment that the open requests have been checked against.
    serial: u32,
    /// Where each log stood when their reads were last renewed.
    renewed: [u64; LOGS],
    witnesses: Witnesses,
}

impl Requests {
    pub fn request(
        &mut self,
        cx: &mut Context,
        logs: &mut Logs,
        request_id: RequestId,
        mut request: Request,
    ) {
        self.end_the_retired(cx, logs);
        if request.is_retired(newest_in_force(logs)) {
            return request.end(cx, request_id, Decision::Hint(Hint::GaveUp));
        }
        let (since, home) = (cx.now, request.account.home());
        if let Operation::Read(Read::Barrier | Read::Funds | Read::UnknownIssuer(_)) =
            request.operation
        {
            request.stored = Arc::new(unused(home, logs[home].ledger.tip().through));
        }
        let Some(scene) = &mut Scene::new(cx, logs, request_id, &request) else {
            return request.end(cx, request_id, Decision::Unread);
        };
        let next = self.begin(scene, &request);
        self.go_on(scene, request.into(), since, next);
    }

    /// Takes the next step of a request that has waited.
    fn resume(
        &mut self,
        (cx, logs): (&mut Context, &mut Logs),
        (
            request_id,
            Open {
                request,
                since,
                stage,
            },
        ): (RequestId, Open),
        step: impl FnOnce(&mut Self, &mut Scene, &Request, Stage) -> Next,
    ) {
        let Some(scene) = &mut Scene::new(cx, logs, request_id, &request) else {
            return request.end(cx, request_id, Decision::Hint(Hint::GaveUp));
        };
        let next = step(self, scene, &request, stage);
        self.go_on(scene, request, since, next);
    }

    fn begin(&mut self, scene: &mut Scene, request: &Request) -> Next {
        let Some(grant) = request.grant else {
            return request.operation.begin(scene);
        };
        self.witnesses.hear(scene.cx, request.account, grant.date);
        scene.cx.date = self.witnesses.date(scene.cx, scene.logs);
        match scene.cx.date {
            Some(date) if date.seconds >= grant.expiry => Next::Reply(match grant.is_ticket {
                // Its try may have been counted. A box with a sound clock will tell the phone.
                true => Decision::Hint(Hint::GaveUp),
                false => Decision::Answer(wire::Answer::Denied(Denial::Expired)),
            }),
            _ => request.operation.begin(scene),
        }
    }

    /// Moves on every request that the logs have let through.
    pub fn poll(&mut self, cx: &mut Context, logs: &mut Logs, ruled: [Rulings; LOGS]) {
        self.end_the_retired(cx, logs);
        for (log, rulings) in ruled.into_iter().enumerate() {
            for (request_id, ruling) in rulings {
                self.ruled(cx, logs, log, request_id, ruling);
            }
        }
        for home in 0..LOGS {
            self.wake_the_settled(cx, logs, home);
        }
        self.poll_horizons(cx, logs);
    }

    fn take_if(&mut self, request_id: RequestId, is_due: impl Fn(&Open) -> bool) -> Option<Open> {
        let mut due = (self.open).extract_if(request_id..=request_id, |_, open| is_due(open));
        due.next().map(|(_, open)| open)
    }

    /// Another box may settle a change first. A request that waited for its own commit would by then find the next
    /// change under way, and then the next.
    fn wake_the_settled(&mut self, cx: &mut Context, logs: &mut Logs, home: usize) {
        let (through, (settling, looked)) =
            (logs[home].ledger.tip().through, &mut self.settling[home]);
        if std::mem::replace(looked, through) == through {
            return;
        }
        for request_id in std::mem::take(settling) {
            let Some(Open { request, .. }) = self.open.get(&request_id) else {
                continue;
            };
            let Some(scene) = &mut Scene::new(cx, logs, request_id, request) else {
                continue;
            };
            let next = match &request.operation {
                Operation::Reset(it) if let Some(next) = it.turn(scene) => next,
                _ if scene.head.in_force().is_err() => {
                    self.settling[home].0.insert(request_id);
                    continue;
                }
                Operation::Read(read) => read.passed_barrier(scene),
                Operation::Reset(resetting) => resetting.ruled(scene),
                Operation::Recover(it) if let Err(known) = scene.review(&it.attempt) => {
                    (scene.ahead_of_writes(&it.attempt)).unwrap_or_else(|| known.into())
                }
                Operation::Write(it) if let Err(known) = scene.review(&it.attempt) => {
                    it.turn(scene).unwrap_or_else(|| known.into())
                }
                _ => continue,
            };
            if let Some(Open { request, since, .. }) = self.open.remove(&request_id) {
                self.go_on(scene, request, since, next);
            }
        }
    }

    /// A request waits for one lane's commit, and another's fence may come just after that. It has then proposed that
    /// fence again, and would wait a whole commit for nothing.
    fn wake_the_fenced(&mut self, cx: &mut Context, logs: &mut Logs) {
        self.fencing.retain(|id, _| self.open.contains_key(id));
        let fenced = self.fencing.extract_if(.., |_, it| is_fenced(logs, *it));
        for (request_id, change) in fenced.collect::<Vec<_>>() {
            if let Some(open) = self.open.remove_entry(&request_id) {
                self.resume((cx, logs), open, |_, _, _, _| Next::Settle(change.version));
            }
        }
    }

    fn ruled(
        &mut self,
        cx: &mut Context,
        logs: &mut Logs,
        log: usize,
        request_id: RequestId,
        ruling: Ruling,
    ) {
        // An attempt may be in two lanes at once. Only a verdict matters from the one that it has left.
        let is_verdict = matches!(
            ruling,
            Ruling::Right(_) | Ruling::Held | Ruling::Retyped(..)
        );
        let awaited = |open: &Open| matches!(open.stage, Stage::Awaiting(awaited) if awaited == log || is_verdict);
        let Some(mut open) = self.take_if(request_id, awaited) else {
            return self.note_commit(log, request_id);
        };
        if let Ruling::Retyped(known_by, id) = &ruling {
            open.request.operation.go_on_as(*id);
            open.request.retyped = Some(*known_by);
        }
        let step =
            |this: &mut Self, scene: &mut Scene, request: &Request, _| match &request.operation {
                _ if matches!(ruling, Ruling::Void) => this.begin(scene, request),
                Operation::Read(read) => read.passed_barrier(scene),
                Operation::Enroll(_) | Operation::Delete if matches!(ruling, Ruling::Declined) => {
                    wire::Answer::Again.into()
                }
                Operation::Enroll(enrollment) => enrolling::ruled(enrollment, scene, ruling),
                Operation::Recover(recovering) => recovering.ruled(scene, log, ruling),
                Operation::Write(writing) => writing.ruled(scene, log, ruling),
                Operation::Reset(resetting) => resetting.ruled(scene),
                Operation::Delete => deleting::ruled(scene),
                Operation::Move(moving) => moving.ruled(scene),
            };
        self.resume((cx, logs), (request_id, open), step);
    }

    fn go_on(&mut self, scene: &mut Scene, mut request: Box<Request>, since: Duration, next: Next) {
        let (request_id, account, home) =
            (scene.request_id, request.account, request.account.home());
        let next = match next {
            Next::Settle(version) => {
                (scene.ahead_of_settling(&request.operation, version)).unwrap_or(next)
            }
            // Nobody hears of a lockout that a rollback of home alone could undo.
            Next::Decide(_)
                if let Some(lane) = fence_a_lockout(scene.cx, scene.logs, &scene.head) =>
            {
                scene.logs[lane].proposer.barrier(Some(request_id));
                Next::Await(lane)
            }
            // An app that knows of no successor must not tell the person that there is no backup.
            Next::Decide(Decision::Answer(wire::Answer::NoAccount)) if scene.head.has_left() => {
                moving::gone(&scene.head).into()
            }
            Next::Decide(Decision::Answer(wire::Answer::Wrong { .. }))
                if let Some(known_by) = request.retyped =>
            {
                let guesses_left = scene.head.guesses_left();
                Next::from(match known_by {
                    KnownBy::Memo(memo) => wire::Answer::Retyped { memo, guesses_left },
                    KnownBy::Tag => wire::Answer::Repeated { guesses_left },
                })
            }
            _ => next,
        };
        (request.has_asked, request.passed_at) = (scene.has_asked, scene.passed_at);
        self.queued.remove(&request_id);
        self.fencing.remove(&request_id);
        if let Next::Settle(_) = next {
            request.has_waited |= matches!(request.operation, Operation::Read(_));
            self.settling[home].0.insert(request_id);
        } else {
            self.settling[home].0.remove(&request_id);
        }
        let stage = match next {
            Next::Await(log) => {
                request.waits_in(&mut scene.logs[log]);
                Stage::Awaiting(log)
            }
            Next::Settle(version) => {
                let change = Milestone { account, version };
                if !is_fenced(scene.logs, change) {
                    self.fencing.insert(request_id, change);
                }
                let (head, waiter) = (&scene.head, Some(request_id));
                Stage::Awaiting(settle(scene.cx, scene.logs, waiter, head, version))
            }
            Next::Queue => {
                self.queued.insert(request_id, (home, Ruling::Passed));
                Stage::Awaiting(home)
            }
            Next::Defer => {
                self.queued.insert(request_id, (home, Ruling::Void));
                Stage::Awaiting(home)
            }
            Next::CatchUp { lane, matched } => self.wait_for_this_box(scene, lane, matched),
            Next::Decide(decision) => self.wait_for_the_lanes(scene, decision),
            Next::Reply(decision) => return request.end(scene.cx, request_id, decision),
        };
        request.renew_read(scene.logs);
        let open = Open {
            request,
            since,
            stage,
        };
        self.open.insert(request_id, open);
    }

    /// Comes before any request goes on, since a ledger may have moved.
    fn end_the_retired(&mut self, cx: &mut Context, logs: &Logs) {
        let in_force = newest_in_force(logs);
        if std::mem::replace(&mut self.serial, in_force.serial()) != in_force.serial() {
            self.witnesses = Witnesses::default();
            self.give_up(cx, Hint::GaveUp, |request| request.is_retired(in_force));
        }
    }

    pub fn tick(&mut self, cx: &mut Context, logs: &mut Logs) {
        self.end_the_retired(cx, logs);
        // The ids are in the order of arrival.
        while let Some(oldest) = self.open.first_entry()
            && cx.is_out_of_patience(PATIENCE_TICKS, oldest.get().since)
        {
            let (request_id, Open { request, .. }) = oldest.remove_entry();
            request.end(cx, request_id, Decision::Hint(Hint::GaveUp));
        }
        self.renew_reads(logs);
        self.wake_the_fenced(cx, logs);
        logs.iter_mut().for_each(|log| log.ledger.lines.tick());
        for (request_id, (home, ruling)) in std::mem::take(&mut self.queued) {
            self.ruled(cx, logs, home, request_id, ruling);
        }
        let lost = logs
            .each_ref()
            .map(|log| log.consensus.reach(cx) == Reach::Lost);
        for (&request_id, Open { request, stage, .. }) in
            self.open.iter_mut().filter(|_| lost.contains(&true))
        {
            if let (Stage::Awaiting(lane), Some(_)) = (stage, request.operation.attempt())
                && lost[*lane]
                && let Some(scene) = &mut Scene::new(cx, logs, request_id, request)
                && let Some(other) = request.operation.move_on(scene)
            {
                request.waits_in(&mut logs[other]);
                *lane = other;
            }
        }
        self.tick_horizons(cx, logs);
    }

    /// A storm keeps thousands open, so they are looked through only once some log has moved far enough to matter.
    fn renew_reads(&mut self, logs: &Logs) {
        if zip(logs, self.renewed).any(|(log, at)| log.ledger.reads_have_aged_since(at)) {
            self.renewed = logs.each_ref().map(|log| log.ledger.through());
            (self.open.values_mut()).for_each(|open| open.request.renew_read(logs));
        }
    }

    /// The box has stopped serving, and its callers should go elsewhere.
    pub fn dismiss(&mut self, cx: &mut Context) {
        self.give_up(cx, Hint::NoMajority, |_| true);
        (self.catching_up, self.decided, self.settling) = Default::default();
    }

    /// A command that has left this box may still commit. A hint promises nothing else.
    fn give_up(&mut self, cx: &mut Context, why: Hint, over: impl Fn(&Request) -> bool) {
        let ended = self.open.extract_if(.., |_, open| over(&open.request));
        for (request_id, Open { request, .. }) in ended.collect::<Vec<_>>() {
            request.end(cx, request_id, Decision::Hint(why));
        }
    }
}

/// Log 0 is the first to enact an amendment, but this box may have heard less of it than of another log.
fn newest_in_force(logs: &Logs) -> &InForce {
    let last_first = logs.iter().rev().map(|log| log.ledger.in_force());
    last_first
        .max_by_key(|it| it.serial())
        .expect("there are logs")
}
