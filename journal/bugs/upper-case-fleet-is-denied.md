# TypeScript denied a token that named its fleet in upper case

**How it showed.** In an independent review, an account service's fleet file had its id in upper-case hex. Boxes and the Rust library took its tokens. The TypeScript library denied everyone.

**Cause.** It compared `aud` as text, where the others decode it.

**Fix.** It ignores the case.

**Cost.** None.

**Test.** "a token may name its fleet in upper case, as it may for a box", in `saved-text.test.ts`.
