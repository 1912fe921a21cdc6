# Changes to configs were not followed, or not reported

An independent review found these.

| how it showed | cause | fix |
|---|---|---|
| A blank box stayed `unfounded`, in silence, after its `peers` were mended. | It followed its config only once it had joined. | It follows it from its start, and logs each peer that it cannot reach. |
| A gateway kept sending calls to an address that had left `boxes`. | A dialer with a link waited only for that link's end. | A change of address ends the link. |
| A bad `boxes` did not set `reload_failed`. | The config had a loop of its own. | It is reloaded like the gateway's other files, and that loop is gone. |
| A certificate that was not valid, or an empty fleet file, replaced a good one. | Each parsed. | Neither replaces a usable one. |

**Cost.** Calls that are under way on a link whose address changes are sent again to another box. To withdraw its fleet file, a gateway must be restarted.

**Tests.** `a_blank_box_asks_a_peer_that_is_listed_after_its_start`, `a_link_ends_with_its_address_and_a_bad_address_is_reported`, `a_fleet_file_that_is_emptied_stays_in_use` and `a_gateway_is_not_ready_with_an_expired_certificate_until_that_is_renewed`. The last now restarts the gateway to give it that certificate.
