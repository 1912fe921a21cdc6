# Kotlin threw on half a surrogate pair

**How it showed.** `typed`, `checkPassword` and every call with a password threw `MalformedInputException` for text with half a pair, which a keyboard can produce midway.
An independent review found this bug.

**Cause.** The generated bindings encode each string as UTF-8, strictly, and nothing checked it first.

**Fix.** `Account.kt` checks first. A call with such a password is `Invalid`, as in TypeScript, and sends nothing. `typed` and `checkPassword` leave the half out. Such a name or credentials give the usual `SetupException`.

**Cost.** One search of the text for each call. Not measured.

**Test.** `half_a_surrogate_pair_throws_nothing_and_costs_nothing` in `clients/cases/native.py`.
