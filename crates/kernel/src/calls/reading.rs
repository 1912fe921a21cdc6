//! A call that waits for the disk. The host reads what the call wants, and the kernel checks whatever comes back.

use std::borrow::Cow;

use hushvault_protocol::EnrollmentId;
use hushvault_protocol::arithmetic::only;
use hushvault_protocol::exchange::BoxExchange;
use hushvault_protocol::reset::ResetCheck;
use hushvault_protocol::wire::{Answer, Objection};

use super::{Line, Step, Ticket, open};
use crate::ledger::record::{Locator, Record, Sealed};

/// A part of a file in the box's folder.
#[derive(Clone)]
pub struct Extent {
    pub file: Cow<'static, str>,
    pub offset: u64,
    pub len: usize,
}

pub struct Reading {
    line: Line,
    at: Locator,
    reader: Reader,
}

/// Why a call needs a record.
pub(super) enum Reader {
    Open(Ticket, Option<ResetCheck>),
    Mismatch(ResetCheck),
    Enrollment { id: EnrollmentId, guesses_left: u8 },
}

impl Line {
    pub(super) fn read(self, at: Locator, reader: Reader) -> Step {
        let line = self;
        Step::Read(at, Box::new(Reading { line, at, reader }))
    }
}

impl Reading {
    pub fn wants(&self) -> Vec<Extent> {
        vec![Extent {
            file: self.at.file().into(),
            offset: self.at.offset(),
            len: Locator::LEN,
        }]
    }

    /// Each call brings the bytes of its extents, joined. It comes back if they are not its record.
    pub fn read_all(calls: Vec<(Box<Self>, Vec<u8>)>) -> Vec<Result<Step, Box<Self>>> {
        let open = |(call, bytes): &(Box<Self>, Vec<u8>)| {
            (call.at).open(&call.line.keys, &Sealed::from_slice(bytes))
        };
        let records = Vec::from_iter(calls.iter().map(open));
        let opening = (calls.iter().zip(&records)).filter_map(|((call, _), record)| {
            let record = record.as_ref()?;
            matches!(call.reader, Reader::Open(..)).then_some((&call.line, call.at.version, record))
        });
        let mut exchanges = open::exchanges(opening).into_iter();
        let go_on = |((call, _), record): ((Box<Self>, _), &Option<Record>)| match record {
            Some(record) => Ok(call.found(record, &mut exchanges)),
            None => Err(call),
        };
        calls.into_iter().zip(&records).map(go_on).collect()
    }

    pub fn read(self: Box<Self>, bytes: &[u8]) -> Result<Step, Box<Self>> {
        only(Self::read_all(vec![(self, bytes.into())]).into_iter())
    }

    fn found(self, record: &Record, exchanges: &mut impl Iterator<Item = BoxExchange>) -> Step {
        match self.reader {
            Reader::Open(ticket, kept_key) => {
                let exchange = exchanges.next().expect("each open has an exchange");
                let version = self.at.version;
                open::offer(self.line, ticket, version, record, exchange, kept_key)
            }
            Reader::Mismatch(key) if key.is(&record.body.reset_check) => {
                self.line.answer(Answer::Again)
            }
            // This record was in force after the call came. The reset was not done then, and no copy of it can be now.
            Reader::Mismatch(_) => self.line.answer(Answer::Invalid(Objection::OtherKey)),
            // Comparing verifiers instead of ids would be a guess that nobody counts.
            Reader::Enrollment { id, guesses_left } if id == record.enrollment_id => {
                self.line.answer(Answer::Enrolled { guesses_left })
            }
            Reader::Enrollment { .. } => self.line.answer(Answer::Exists),
        }
    }
}
