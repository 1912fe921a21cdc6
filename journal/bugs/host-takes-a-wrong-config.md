# `fleet host configure` ended in success for a config that the box refuses

**How it showed.** By an independent review's reading, the host checked only two paths and a table. With any other mistake the box kept its last list of gateways, so a revoked key stayed in force, and it would not start after the next boot.

**Fix.** The command first runs the box's own parser, as `hushvault config` does.

**Test.** `a_host_on_the_boot_image_is_sent_no_config_that_its_box_would_refuse`.
