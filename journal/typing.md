# Stretching while the person types

**The problem.** Our number left out the phone's own stretching, and that had become the largest part of the wait. [A benchmark that types](../bench/tap/README.md)
showed it, on an idle machine with 32 cores of an AMD EPYC, against five boxes 80 ms apart. These are 18 screens for each case at `d1d35c5`, on four cores, in ms.

| before | wait, median | with no stretching | added, median | added, worst | main thread held, worst | CPU for a screen | MiB |
|---|---|---|---|---|---|---|---|
| the library, typed | 251 | 87 | 164 | 418 | 5 | 194 | 68 |
| the library, pasted | 253 | 88 | 165 | 206 | 8 | 183 | 68 |
| the terminal, typed | 250 | 92 | 158 | 302 | | 171 | 72 |
| the terminal, pasted | 245 | 93 | 152 | 185 | | 166 | 71 |
| Chromium, typed | 480 | 143 | 337 | 406 | 57 | 600 | 212 |
| Chromium, pasted | 493 | 133 | 360 | 582 | 64 | 560 | 212 |

Typing made no difference, since nothing used it, and one core was as quick as four. Chromium's wait is 50 ms longer than the library's even with no stretching.
On one core its main thread was held for up to 119 ms.
