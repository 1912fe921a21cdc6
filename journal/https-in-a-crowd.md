# HTTPS in a crowd

**The problem.** In an earlier measurement with everyone by HTTPS, the busiest site's gateways were full at 770 to 950 µs a try, and p99 was over 2 s.
