# The fleet's file over the air

**The problem.** Gateways' names and the Argon2id cost were fixed in the file that an app ships. Changing either took a release of the app, and
old apps live for years.

**The danger is in what gets signed.** A phone must believe a signed file, and the attacker has every admin port. Today he can only stop the service
for as long as he holds it. With a file of his choice he could do harm that outlasts him:

| he has the fleet sign | and then | what stops it |
|---|---|---|
| a cheap cost | every new record is cheap to guess at for life, if a chip is ever broken | custodians must order it, and boxes refuse less than the founders' cost even then |
| a huge cost | once a later file names another, the clients' own bound refuses those records for good | boxes refuse more than that bound |
| dead addresses | phones never find a gateway again, nor the next file | custodians must order it, and a phone takes a file only once a gateway that it names serves it |
| the last serial | no true file is ever newer | the serial is the amendment's, and those have no gaps |
| his own key | he reads tokens, and guesses at passwords uncounted | an order has no field for a key |

## Who signs

These were argued, and only the last was built. Speed plays no part.

1. **A box signs what its admin port is given.** That is all of the above.
2. **The custodians sign the file themselves.** A phone would have to follow every change of custodians, and retired ones could sign for ever for
   an app that had not heard. Two files could also share a serial.
3. **An amendment holds the file's whole text.** This was the first plan, since a later field would need no new box. But the key is 2,432 hex digits
   that no custodian will compare, and the core, which judges amendments, has no business parsing JSON.
4. **An amendment holds only addresses and a cost, and the root signs the file that follows.** The admin call has no body, so there is nothing to
   lie in. It needs no barrier either: whatever a lagging box signs was ordered once.

The root signs the text and not the fields, so an old app can check a file with fields that it does not know. The key is in that text, and a client
takes it from there. Boxes cannot yet change their key, so that path has never been used.

## How it travels

The operator copies the signed file to the gateways, as with their certificates. Fetching it over the links to the boxes would save that step, and
would put a new message into the trusted code for something that happens a few times a year.

A phone asks one gateway, picked at random, and goes on only past one that is silent, false or older. Asking all ten would cost 600 million phones
ten handshakes a day each. So one stale gateway can delay a file, until a later refresh picks another.

## What the work turned up

- **`Client::stretch` had to go.** It gave a stretched password "at the fleet file's cost". With a file that can change between that call and the
  next, a right password would have counted as wrong, or a record been enrolled under a cost that it was not stretched at. Nothing used it. An
  `Account` now keeps the file that it was made with.
- **A new cost makes old records slower.** The phone stretches at the file's cost while it opens, learns the record's, and stretches again. No guess
  is spent, since it proves nothing before it knows. With `prepare` it knows the record's cost in time, and stretches once.
- **Amendments stay in the ledger, and a block must stay under 1 MiB.** Orders had been small. These are capped at 8 KiB each and 512 KiB in all.
- **`statement verify` left addresses out.** For a later file it checks them too, and it checks the serial: an app shipped with a false one would refuse
  every true file.

## Limits

Files do not expire, because an expiry would let a late ceremony stop every phone. So gateways can withhold one. On TPMs a reopening can
[undo amendments](../docs/tpm.md#the-limit), and then two ordered files could share a serial. Ordering the file once more mends that.
The simulator does not issue this amendment. `crates/cli/tests/fleet/fleet_file.rs` has the tests, on five boxes,
and one case in `clients/cases` holds the other three clients to the same.
