# A fleet file could hold a private key, or roots that no phone can read

**How it showed.** An independent review gave `found --gateway-roots` a PEM file with a certificate and its key, and then a file that was no certificate. Both went into `fleet.json`, which apps ship. `order propose fleet-file` took the private key too, and an address for datagrams with no port, which would leave phones on HTTPS.

**Fix.** Both commands refuse those, and any file that the client library would.

**Test.** `no_fleet_file_is_made_that_holds_a_private_key_or_that_phones_cannot_follow`.
