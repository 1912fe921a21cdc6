# A repair under a wrong pepper ruined a good record

**How it showed.** An independent review changed one bit of the pepper in good credentials. A repair and an enrollment were both acknowledged, and the right password then got no key. A move did the same, and erased the old record.

**Cause.** Only a record could show a pepper to be wrong, and those three calls compare with none. The fleet file has the secret's fingerprint, but a phone could not relate its pepper to that.

**Fix.** A token has the claim `pepper_tag`: a MAC under the pepper, of its account and of the fingerprint of the secret that the service holds. The phone computes it from its own file, and denies those calls unsent if the two differ. A box learns nothing from it that a record's check does not show.

**Cost.** About 40 bytes a token. A repair needs the claim. An enrollment or a move does not, so that released account services keep working, and with those only their own check of the secret guards it.
A service that derives peppers by a wrong formula tags them too. A secret that is lost still loses every key, which is what a pepper is for.

**Test.** The cases `a_wrong_pepper_makes_no_record_and_repairs_none` and `nothing_leaves_for_a_successor_whose_pepper_is_wrong`, and `a_token_that_says_nothing_of_its_pepper_enrolls_but_repairs_nothing`.
