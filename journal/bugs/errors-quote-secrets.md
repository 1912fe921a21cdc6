# Errors quoted files of secrets

**How it showed.** An independent review gave a gateway a TLS key that had lost its line breaks. The warning had the whole key. Looking for more, we found that the tool, the box and the gateway each printed a key file, such as `pepper.key`, that was given in place of a fleet file or a config.

**Cause.** The parsers of PEM, JSON and TOML quote what they cannot use.

**Fix.** PEM's errors are replaced by one of our own. Those of JSON and TOML are needed to mend a file, so they lose only each word of 32 characters or more.

**Cost.** Such an error no longer shows a public key or a long path either.

**Tests.** `a_key_that_has_lost_its_line_breaks_is_not_logged` and `no_program_quotes_a_secret_that_it_was_given_in_place_of_another_file`.
