# The three inboxes and the clients' new timers, reviewed

An independent review read both, and ran them on a busy machine, once each.

| what was tried | result |
|---|---|
| 45 real boxes, of which 23 were paused, killed, starting, and then closed. Today's Rust library and 0.1.0's, with datagrams and without | All 84 calls ended with `no_majority`, 72 of them at a deadline of 2 s. |
| Junk of each inbox's shape, 200,000 to 300,000 datagrams a second over five gateways | All four kinds of phone got their keys within 0.4 s. |
| A home site that switches between nine kinds of misconduct, with the slowest pace and any quick sites, in virtual time | No second `finish` was made, but [some phones were held until their deadline](bugs/one-site-says-overload-twice.md). |
| Five rival resets on each of 40 accounts, half of them with two changes too | All resets heard `changed`, and one of their passwords gave each key. The changes lost, and heard `wrong`. |
| 978 resets and 375 changes under load, with phones that vanish | The checker found no violation. |
| The Rust example, killed 118 times at random on 45 accounts | Every later run ended well. Each run's typo costs a guess. |

It also looked at [phones with only HTTPS in a storm](bugs/https-behind-a-storm.md).

## Left as it is

- On a link of 300 ms with up to three sites dead, an app hears of a lost majority after as much as 2.9 s, or 5.9 s by HTTPS.
- On that link, an app with its own HTTP stack heard a false `no_majority` from the lying site in a tenth of its calls. It then got its key.
- A phone picks its standby and its next site among the quick ones. So whoever watches it learns a little of which lanes its account has shut.
- The model of rival resets needs no new step for a loser's wait. It already lets any answer be late.
