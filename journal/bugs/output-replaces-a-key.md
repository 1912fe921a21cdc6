# A command's output replaced a key

**How it showed.** By reading: `order propose --out pepper.key` destroyed the pepper secret. So did `make charter`, `statement fetch`, `fleet-file` and `found`, which also replaced another fleet's file.

**Cause.** They replaced whatever had that name.

**Fix.** They replace only an empty file or one of the same kind. A fleet file must be of the same fleet, no later, and name no predecessor.

**Test.** `no_output_replaces_a_key_a_share_or_another_fleets_file`.
