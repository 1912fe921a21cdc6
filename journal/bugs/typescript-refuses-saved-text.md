# The TypeScript client refused credentials and fleet files as people save them

**How it showed.** Credentials with the newline that `hushvault token` prints were "not a pass and a JWT", and a fleet file with a byte order mark could not be used. An independent review found it.
A file in upper-case hex was read, but its pepper's fingerprint was compared as text, so it would have refused every later file.

**Fix.** Both texts are trimmed, and the fingerprint is put in lower case.

**Test.** `clients/typescript/test/saved-text.test.ts`.
