# TypeScript refused a fleet file with only `nearest`

**How it showed.** An independent review gave both clients a file with no sites, and one name that leads to the nearest. Rust took it.

**Cause and fix.** TypeScript's check for a gateway left `nearest` out, though its courier was written for such a file. It counts now.

**Test.** The test of fleet files in `clients/typescript/test/vectors.test.ts`.
