# A ready box answered 404 to ordinary health checks

**How it showed.** An independent review sent `HEAD /ready`, `OPTIONS /ready` and `GET /ready?x=1`. HAProxy's default check is the second.

**Cause.** The admin port matched the method and the whole target exactly.

**Fix.** It reads `HEAD` and `OPTIONS` as `GET` on every page, sends no body for `HEAD`, and ignores a query.

**Test.** `a_health_check_may_use_head_or_options_or_add_a_query`.
