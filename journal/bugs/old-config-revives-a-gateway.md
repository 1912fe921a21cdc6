# An old copy of the config brought a revoked gateway back

**How it showed.** By reading, in an independent review. On the boot image, `hushvault config` and `fleet host configure` send the operator's whole config. A second operator with last week's copy would list a stolen key again at every box, and see only "has the new config". The thief gets no secret, but his share of each box.

**Fix.** `revoke-gateway` first sends the new request `Revoke`. A host keeps those ids on its disk, and refuses any config that lists one.

| option | verdict |
|---|---|
| Read each host's config, and edit that, as over SSH | An old folder still has the key's file, so `add-gateways` would list it again. It would not guard `configure` either. |
| A host remembers every key that a config has dropped | One old copy would then revoke every newer gateway for good. |
| **A host remembers what it was told to revoke** | Chosen. |

**What is left.** A host that is set up later knows only its own config. An old copy still brings old addresses back, and drops newer gateways, which alerts show. On stand-ins, `add-gateways` lists whatever keys its folder has.

**Tests.** `a_config_that_lists_a_revoked_gateway_is_refused_however_it_spells_it` in `crates/init`, and a step of `verification/image/life.py`.
