//! The admin API: plain HTTP, for the operator. No call reveals a secret.
//!
//! | call | body | answer |
//! |---|---|---|
//! | `GET /serving` | | 200 while the box is seated and in touch with a majority, else 503 |
//! | `GET /ready` | | the same, once it has also read its disk and holds every record |
//! | `GET /metrics` | | Prometheus text |
//! | `GET /status` | | the kernel's `Status`; 503 while the box is unfounded or loading |
//! | `POST /report` | a `Question` | a signed `Report`, which a host cannot alter; for a statement, 503 unless the box is ready |
//! | `POST /found` | a signed `Charter` | a signed `Fleet` if the box now belongs to a fleet with that charter, else 400 or 409 |
//! | `GET /fleet` | | a signed `Fleet`; 503 while the box is unfounded |
//! | `GET /fleet-file` | | the `SignedFile` that the latest such amendment ordered; 409 if none has |
//! | `POST /order` | a `SignedOrder` | 200 if the vault took it, 400 if not, 503 while unfounded or loading |
//! | `POST /amendment` | a signed `Amendment` | as for an order |
//! | `POST /events` | a reader's sealed question | a sealed page of events; 400 for a stranger, 409 without a majority |
//! | `GET /evidence` | | the `Evidence` of a TPM chip that is blank, or founded its fleet in this boot, else 409 |
//! | `POST /challenge` | a `Challenge` | its TPM's `Answer`, else 409 |
//! | `POST /lock-restarts`, `POST /unlock-restarts` | | the advisory lock by which restarts and orders that take a box away take turns |
//!
//! Bodies are JSON, unless they are sealed. Every answer other than a 200 is one line of plain text that says why.

mod events;
mod restart_lock;
pub(crate) mod server;
