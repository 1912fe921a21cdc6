# Unreadable credentials were told that their token is no JWT

**How it showed.** A sound JWT got that reason if it had no pass, was too long, or was in quotes.

**Cause.** The parser had one error.

**Fix.** Both libraries name the cause, and still quote nothing.

**Test.** `credentials_are_one_word_and_a_pass_lasts_at_least_as_long_as_asked`, and TypeScript's "credentials that cannot be read are told the true cause".
