# A prober

**The problem.** Every alert rested on what boxes and gateways say about themselves. All of them can be ready while no phone gets its key: a
certificate has expired, a firewall is shut, the allowance is spent, or the account service signs with a retired key.

The choices below were argued and not measured, since none is about speed.

**Tokens.** A prober with the issuer's key could spend anyone's guesses, from a machine outside the fleet. A token in a file expires within a day, and
one that is used every few seconds is the first to be refused in a flood, which would page for nothing. So it runs the operator's script for new credentials
at each probe. When that fails, the result is `no_credentials`, which raises a ticket and never counts as an outage.

**The password.** The first plan was a secret file, from which passwords and keys would follow. A stale copy of that file would then guess wrong every ten
seconds, and lock the account in under two minutes. The accounts guard nothing, so the password is a constant and there is no such file. That leaves
someone with a token changing it. A prober that halts on `wrong` would still lose a guess at each restart. So every probe first asks for the status, and tries only if all ten
guesses are left. The test changes the password and starts the prober three times: nine are left. The first draft ran a site's two ways side by side,
and both would have read ten and both have guessed, so they take turns.

**Enrolling is a separate command.** A prober that enrolled on `no_account` would mend, and so hide, the worst thing that it could find.

**One site at a time.** The client is good at failing over, so each site's probe gets a fleet file with only that site's gateways. A gateway may still
use another site's boxes, which shows only as time. One probe in two is by HTTPS alone, because datagrams hide a bad certificate.

**The least Argon2id cost** is used for its records. The boxes' work is the same, and the time that is measured is then the fleet's and the network's.

**Not covered.** It does not enroll or change a password as it runs, since an account has only 999 versions. It reaches one of a site's gateways and one
box at a time, so a dead second gateway is left to `GatewayDown`. It does not follow later fleet files by itself. The unit passes `systemd-analyze security`,
and has not been run under systemd. The bound of half a second in `ProbesSlow` is a guess.
