# A wrong pepper passes the check, and the right password is counted wrong

**How it showed.** By arithmetic, a mistaken pepper secret passed the check for about 36 of 600 million accounts. An earlier review found a pepper that passed, in 26 million HMACs.
With it the right password heard `wrong`, and cost a guess.

**Cause.** The check had three bytes. With those the largest answer to an `open` had 399 of its 400 bytes, and a record filled its slot.

**Fix.** The check has 16 bytes, and the account's name is in it. Answers keep their size: the box derives the ticket's salt from the ticket's key and the record's check,
and the phone derives it from its own check and compares.

To find a pepper that passes for a given one takes 2^128 HMACs. An account service that chooses both, before the enrollment, needs 2^64 for each account, whose guesses it can spend with a token anyway.
Nothing new can be tested offline. The check is a MAC under 32 random bytes, and no password is in it. A gateway sees the salt, but lacks the ticket's fresh key.

**Cost.** A record grows from 172 to 185 bytes, so 600 million take 111 GB on each box in place of 103, and rebuilding or checking them takes 8% longer, by arithmetic.
A change's `finish` needs a second block of 256 bytes once the name has about 38 bytes, where it was 51. The fleet file is version 4, and the disk's format and the boxes' links are 3. The time was not measured.

**Test.** `a_pepper_chosen_to_pass_the_check_costs_no_guess` and `each_of_the_checks_sixteen_bytes_counts` in `crates/client/tests/virtual_time/pepper.rs`, and the same pepper in `clients/typescript/test/pepper.test.ts`.

**Review.** An independent review found no flaw, by reading. Two tickets share a salt only if they share a key, and the key depends on all that the ticket holds, its mark included.
A token's holder can test guesses at the 32-byte pepper, and nothing else. A gateway cannot alter what the phone compares, which is inside the sealed answer. The account service's examples compute no check.
The planted bug `ticket-without-salt`, which had moved, was caught by 40 of 40 seeds.
