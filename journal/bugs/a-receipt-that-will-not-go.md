# A receipt that could not be removed had every try refused

**How it showed.** An independent review left a settled receipt in a folder that could not be written. The right password was then `refused` for an earlier change every time, in Rust and TypeScript, and the command line promised that the next run would try it.
It also passed over a folder that it could not read, and so tried a password that a receipt there would have stopped.

**Cause.** The library forgot the receipt though its removal had failed, and read it as a new one at the next call.

**Fix.** Such a receipt stays known, so one `Account` is refused once. Each run of a command is a new account, so it says that the receipt stays, and names `--receipts`. A folder that exists and cannot be read is an error there, as it is in the libraries.

**Test.** `a_receipt_that_cannot_be_removed_refuses_one_try_and_not_all` in `crates/client/tests/virtual_time/driver.rs`, its twin in TypeScript, and `a_folder_of_receipts_that_cannot_be_read_or_tidied_is_named` in `crates/cli/tests/fleet/commands.rs`.
