# With two fleets, a call outside its scope got an answer

**How it showed.** In an independent review, an enrollment with a token for the status heard `exists` or `no_account`. With a narrow token for the new fleet alone, it also took the name out of the old one. A file with the wrong successor was told that the name was taken.

**Cause.** The libraries gave the result of finding the name as the call's own, so no box ever weighed its scope.

**Fix.** They check the scope of an enrollment or a deletion first, and both scopes before a name leaves. Every other call is answered by a fleet. A voucher that does not fit now says to check the file.

**Test.** The cells with too narrow a scope in `clients/cases/two_fleets.py`.
