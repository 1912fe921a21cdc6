# Floods at a gateway

The flood that we must bear is 300,000 calls a second over a million valid tokens and passes. Each pass comes once in three seconds to the
whole fleet, and more seldom to one gateway, which is gentler than an honest phone. So no limit on a pass can see it. Each admitted guess is
work for all 45 boxes.

## What gives it away

| sign | verdict |
|---|---|
| a rate for each IP address | No. One address of a mobile carrier is thousands of phones. |
| a rate for each pass | Kept, for the crude attacker. |
| a box's word that the token is forged or overused | Kept, but it comes only after the box has paid. |
| **more than two passes on one connection, or from one port** | The one that works here. |

Our attackers keep a port for about ten requests, so the first two of them, a fifth, look honest. Their passes are remembered when they come
again from a crowded port, so that share falls as the flood goes on. With a fake fleet and 90,000 hostile calls a second for 8 s, 15 to 16%
reached a box as ordinary calls and under 1% as suspects.

With 15 real boxes and 10 gateways on a shared machine, at a twenty-fifth of the flood with 60% of everyone in one site, p99 was 113 ms,
owners' 179, and no honest call failed. A run at twice that rate gave 554 ms, at a load average of 65 and with the generator far behind. The
whole flood has not been run here.

**This fits the attacker that we wrote.** One who takes a new port for every second call defeats it, at little cost to themselves. The
boxes' admission is the defence that does not depend on habits.

## Not blaming the wrong phone

- **Repeats must be free**, or an eavesdropper could replay a call until its owner is a suspect. A list of calls seen would be large and would
  forget. Instead a pass has 64 bits, and each call sets the one that a keyed hash of it names. A repeat sets the same bit again.
- **Tables forget, and never share.** A counting sketch would blame a pass for its neighbours, and in a flood all neighbours are bad.
- **Ports are reused**, by a NAT and by a load machine. We first remembered a port for a second. By arithmetic, a load machine that opens
  1,500 hostile ports a second would then hand one to an honest phone in twenty. It is 200 ms now.
- **Suspicion can still be wrong**, so a refused call that comes again has a budget of its own. Honest clients retry; a flood that does so
  pays twice.

## One honest process

An import or a load test also sends many passes from one socket. At first such calls reached the boxes marked as suspects, and a box serves
only 1,000 of those a second. Now a quiet gateway passes them on unmarked, unless more than a tenth prove to be junk. The budget shrinks with
the rate of other callers and not only on the boxes' word, because one box's spare time says little about the other 44.
