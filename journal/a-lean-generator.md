# A lean generator

A real phone cost the generator 440 to 710 µs a try, so one machine could not load more than a few boxes. Lean phones run the same library, on public-key work that is done ahead of time.
[Benchmarking](../docs/benchmarking.md#finding-the-limit) describes them.
