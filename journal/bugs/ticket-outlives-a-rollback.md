# A ticket outlived a rollback

**How it showed.** An independent review put a fleet's stand-ins back to before a reopening, while two phones had tickets. One then heard `wrong` for the right password, and the other got a key that the rollback had undone.

**Cause.** A ticket named its history by the era's number and the record's version. Stand-ins that are put back hand out both again.

**Fix.** From format 7 on, a ticket also names the ballot that opened its era, by five bytes of a keyed hash. A ticket is current only if era and ballot are the box's own, and the vault checks the same again for each request, since the host says when calls hear of a new opening. So a ticket with no ballot is out of date in format 7, and one with a ballot is out of date after a rollback to format 6. At the switch, each ticket that is out costs its phone one more `open`.

| option | why not |
|---|---|
| The opening's random first term, and any term near it | An earlier trial built this. One pair of openings in 4,000 is near by chance. The term is a public hash of the ballot, so a host can search for one by choosing which boxes take part. |
| The ballot's whole id | 16 bytes, of the 41 that a ticket had left for a head. |
| Seal the ticket under a key of the opening | It takes no room. But an old ticket would not open, and a phone whose erasure or reset was cut off by a reopening has no other way to hear of it. |

**Cost.** Seven bytes of a ticket. A head with four wrong tries no longer fits, so that account's `finish` reads the disk once. Before format 7 nothing changes, since boxes read each other's tickets.

**Test.** `nor_does_it_if_stand_ins_were_put_back_and_opened_the_same_era_again` and `nor_does_one_from_before_the_switch_to_format_7`.
