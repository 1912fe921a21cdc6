# Commands aborted on a closed pipe

**How it showed.** An independent review ran `fleet status | head`. `order propose | head` aborted before it wrote its order.

**Cause.** Rust ignores SIGPIPE, and `println!` panics when a write fails.

**Fix.** `hushvault_ops::output` replaces the four printing macros in whole crates, so new code gets them too. A command whose reader has gone finishes, and keeps its exit code.
Output that is lost in another way, as to a full disk, makes it exit 1. So does a closed pipe for `batch` and one person's commands, whose output may be the only copy of a key.

| option | why not |
|---|---|
| Restore SIGPIPE | It would end a rolling restart halfway, and let a closed pipe to a child kill the command. |
| The macros of `anstream` | They still panic on a full disk, or a terminal that has hung up. |

**Test.** `procedures/closed_pipes.rs`.
