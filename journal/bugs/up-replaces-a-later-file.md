# `up` replaced a later fleet file

**How it showed.** After a `fleet-file` amendment, `up` and `found --dir` put the founders' cost and gateways back in `fleet.json`.
An independent tester of the operator's tools found it.

**Cause.** [The earlier fix](found-replaces-a-later-file.md) covered only `found --out`.

**Fix.** They keep a later file of the same fleet, and warn if it names other gateways than the layout.

**Cost.** If `up` has to move a gateway's port, such a file does not follow.

**Test.** `founding_again_does_not_replace_a_later_file`.
