# TypeScript was late to say why it waited

**How it showed.** An independent tester of the clients found it. With no site named and every gateway silent, `onObstacle` first came after 3.6 s, where two are promised.

**Cause.** The search for the nearest site waited 1.8 s and reported nothing, and the first post then waited as long.

**Fix.** A search that finds no site reports *unreachable*. It costs nothing.

**Test.** "the app hears of silence within two seconds, though no site is named" in `clients/typescript/test/retry.test.ts`.
