# The example services ran only beside a healthy local fleet

**How it showed.** An independent review found that both needed a `boxes.json`, which only `hushvault up` writes, and a `pepper.key` even for a fleet with no pepper. When the vault was down for 30 s, they ended, and sign-ins with them.

**Cause.** They were only ever tested against `hushvault up`, and took the end of the reader of events for their own.

**Fix.** They take the admin addresses from `ADMINS`, follow the fleet file on whether there is a pepper, and run the reader again from its stored cursor.

**Cost.** None.

**Test.** `check_other_fleets`, in `clients/account-service/check.py`.
