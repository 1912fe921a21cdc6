# One queue in place of six gates

A box serves calls from one queue, best rank first, and refuses those that have waited 200 ms. `bench/admission` has the workloads that compare it with the gates.
