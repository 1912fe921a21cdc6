# `fleet status` passed with no gateway, and called a slow fleet dead

**How it showed.** An independent trial killed every gateway, and the command said that all boxes were ready, and exited 0. With three of five boxes stopped for 250 ms in every 280, it said "the vault does not serve… Mend the network" in two of three runs, while calls succeeded.

**Cause.** It asked only the boxes, and only once. A box that has just been paused says for a moment that it hears no majority.

**Fix.** It visits each gateway of the fleet file as a phone does, and counts the boxes' links from gateways. If no majority serves but enough boxes may have their votes, it looks again for 3 s. It also watches the boxes' metrics for half a second, and names the likely cause of a wait. Those figures are unsigned, so `fleet restart` and the orders use none of them.

**Our first fix was not enough.** With only the second look, 10 of 15 runs under those pauses still blamed the network, since boxes may stay unready for longer than 3 s. So the verdict now names the slow boxes even if no look finds a majority. In ten more runs, all named those three boxes, and one found a majority. The other nine exited 1, as for a dead fleet, so an independent review gave that case the code 3. It is not 0, since the boxes themselves say that they do not serve, slowness is an unsigned figure, and the manual destroys a chip only if this command succeeds.

**Options that lost, by reading.** A probe needs a pass, which operators lack. Gateways' admin ports need tunnels, and show no broken certificate. The time of one answer from a box takes distance for slowness, so we compare each box's answers with each other.

**Cost.** The command takes 0.5 s, and up to 5 s with a silent gateway. It fails on a machine that has no route to any gateway.

**Tests.** `crates/cli/tests/fleet/why_slow.rs`, and those in `crates/ops/src/operate/service.rs`.

The same trial found two wrong messages. `events --alias-of` with no box named asked for `--dir`, and `order sign` sent a TPM's custodians to a factory. Their tests are `asking_for_an_alias_with_no_box_named_is_told_to_name_one` and `a_custodian_signs_only_for_chips_that_prove_themselves`.
