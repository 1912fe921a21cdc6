# A repair under a wrong pepper ruined a good record

**How it showed.** An independent review changed one bit of the pepper in good credentials. A repair and an enrollment were both acknowledged, and the right password then got no key. A move did the same, and erased the old record.

**Cause.** Only a record could show a pepper to be wrong, and those three calls compare with none. The fleet file has the secret's fingerprint, but a phone could not relate its pepper to that.

**Fix.** A token has the claim `pepper_tag`: a MAC under the pepper, of its account and of the fingerprint of the secret that the service holds. The phone computes it from its own file, and denies those calls unsent unless the two agree. A box learns nothing from it that a record's check does not show.

At first only a repair needed the claim, so that released account services kept working. That left every other write as unsafe as before. Then all three needed it, which [broke those services](untagged-token-enrolls-nobody.md). Now a move and a repair do. A pepper is a MAC under a secret that only the service has, so neither a phone nor a box has anything else to check it by. A record made with no pepper would lose the guard against a broken box.

**Cost.** About 40 bytes a token. An account service must add the claim before its apps take this release, or they can neither move nor repair. All else goes on, and so do older apps.
A service that derives peppers by a wrong formula tags them too. A secret that is lost still loses every key, which is what a pepper is for.

**Test.** The cases `a_wrong_pepper_makes_no_record_and_repairs_none`, `nothing_leaves_for_a_successor_whose_pepper_is_wrong`, and `a_token_with_no_pepper_tag_enrolls_in_a_successor_and_moves_no_record`.
