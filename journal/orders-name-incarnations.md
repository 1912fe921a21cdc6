# A reopening names incarnations again

**The problem.** [One order opened restored stand-ins as often as they were put back.](bugs/order-opens-again.md) Only memory that a restart clears is beyond a copy, so an order must be bound to that.
The upgrade from 0.2.0 rolls, and the power may fail halfway. So boxes of both releases must be able to open under one order.

| option | against |
|---|---|
| The order names a custodian's key, with which `submit` signs the running incarnations. | One signing would outlast restarts. But whoever holds that key opens restored machines at will, and it is a second kind of signature. |
| A new field, with a new ballot and a new version of the link. | Boxes of 0.2.0 could check neither the order nor the ballot. With 22 of each release up, the vault would stay closed. |
| A new field, and each custodian signs both forms. | Two signatures each, and the tool of 0.2.0 drops the field when it signs. |
| **The list is written as a succession with serial 0.** | It is an odd encoding. The tool of 0.2.0 shows it as an amendment, and warns that boxes pass over it. |

We built only the last. The order has a plain field, and only its `Serialize` and `Deserialize` know the encoding, much as TLS signals with a cipher suite that is none. Digests, ballots, links and order files keep their versions. A box of 0.2.0 checks the same signatures, and is no safer than it was.

Promises and ballots stay. So an order still outlasts logs that grow, ballots that fail, and restarts of a minority, which in 0.1.0 it did not.
