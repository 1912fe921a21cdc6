//! A call reads its account before it asks the vault. The host reads what the call wants, and the kernel checks
//! whatever comes back. What is read depends on the account and the try's id, and never on the password.

use std::borrow::Cow;

use hushvault_protocol::wire::Hint;

use super::{Line, Step, Waiting};
use crate::calls::requests::Operation;
use crate::governance::keys::AccountHash;
use crate::ledger::rows::has_older_writes;
use crate::store;

/// A read goes stale only if the account's partition is merged before the vault sees it.
const MAX_READS: u8 = 2;

/// A part of a file in the box's folder.
#[derive(Clone)]
pub struct Extent {
    pub file: Cow<'static, str>,
    pub offset: u64,
    pub len: usize,
}

/// A call that waits for the disk.
pub struct Reading {
    lookup: store::Reading,
    line: Line,
    operation: Operation,
    waiting: Waiting,
}

impl Line {
    pub(super) fn request(
        mut self,
        account: AccountHash,
        operation: Operation,
        waiting: Waiting,
    ) -> Step {
        if self.reads == MAX_READS {
            return Step::End(Hint::GaveUp.into());
        }
        self.reads += 1;
        let lookup = self.shelf.look_up(account, None);
        self.go_on(lookup, operation, waiting)
    }

    fn go_on(self, lookup: store::Step, operation: Operation, waiting: Waiting) -> Step {
        match lookup {
            store::Step::Done(Ok(mut stored)) => {
                // Few accounts have writes with rows of their own, so those are looked for second.
                if let (Some(id), None) = (operation.write(), stored.write) {
                    if has_older_writes(&stored) {
                        let lookup = self.shelf.look_up(stored.account, Some(id));
                        return self.go_on(lookup, operation, waiting);
                    }
                    stored.write = Some((id, false));
                }
                self.request_with(stored, operation, waiting)
            }
            // A read that fails is never an absence. The gateway asks another box.
            store::Step::Done(Err(_)) => Step::End(Hint::GaveUp.into()),
            store::Step::Read(lookup) => Step::Read(Box::new(Reading {
                lookup,
                line: self,
                operation,
                waiting,
            })),
        }
    }
}

impl Reading {
    pub fn wants(&self) -> Extent {
        let (file, offset, len) = self.lookup.extent();
        let file = file.to_owned().into();
        Extent { file, offset, len }
    }

    /// After a read that failed, pass no bytes.
    pub fn read(self: Box<Self>, bytes: &[u8]) -> Step {
        let lookup = self.lookup.resume(bytes);
        self.line.go_on(lookup, self.operation, self.waiting)
    }
}
