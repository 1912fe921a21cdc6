# Where the time goes, at full size

## The questions

They were written before any machine was borrowed. 32 cores hold half of peak on 45 boxes and a third of the storm, and give no box a disk, a page cache or a network of its own.

1. At peak, on 45 boxes with 600 million accounts and the world map, where do a recovery's milliseconds go, for the typical one and the slowest 1%, calm and with two sites dead? How far is that from the limit? What do the machines do meanwhile, and why are the last ones last?
2. At what load do 45 boxes break, calm and with two sites dead, and what gives way?
3. Is today's code slower than `dc6ddb20`, as [two noisy runs](the-target-a-fourth-time.md#4-peak-on-45-boxes) suggested, and how does 0.3.0 compare?
4. Is the storm met on 15 boxes of two cores, or of four, once the generator is punctual?
5. Why does calm take 17 s after an outage of 4, and a killed box 9 to 20 s to vote?

The first needs 45 boxes, and more than the 13 gateways and 21 load machines that ran late last time. The fourth needs more than 24 and 40. So about 110 machines of four cores answer all but the second, which borrows more for a few minutes.
