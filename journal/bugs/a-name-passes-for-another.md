# In the example services, one person's name could pass for another's

**How it showed.** An independent test signed in as `ana`, a carriage return and `x`. Deleting that person by the documented pipeline destroyed Ana's key. Someone whose name was U+FEFF and `ana` got Ana's alias, and so all her warnings.

**Cause.** The services refused only U+001F. A list ends a name at a line break, and the tool takes marks and line endings off its arguments, since scripts build those from files.

**Fix.** Both refuse names with a control character or U+FEFF, and the rules for account services say so.

**Cost.** Someone who has such a name can no longer sign in to them.

**Test.** `check_lookalikes`, in `clients/account-service/check.py`.
