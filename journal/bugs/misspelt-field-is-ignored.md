# A misspelt field counted as absent

**How it showed.** By reading: `datagram` in the file for `fleet-file --like` ordered a fleet file with no datagrams. `batch` ignored unknown fields too, and servers took addresses such as `:7001`.

**Cause.** Only the configs and the workloads refused unknown fields.

**Fix.** The commands refuse them. The libraries still ignore them, so that a later file can have more.

**Test.** `a_misspelt_field_is_refused_in_a_fleet_file_and_in_a_request` and `a_wrong_config_is_told_which_field_is_wrong`.
