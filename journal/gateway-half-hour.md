# Half an hour through the gateway

At 1,500 + 1,500 a second, signed burns and mints take 37,000,000 gas of a Brindle block, and EIP-1559's target is 30,000,000. The base fee reached its cap in twelve minutes.
The gas targets themselves, 8,500 and 17,000, add up to more than that target. So we played the highest rate that fits it, as `gateway-sustained.toml`, and left `gateway-half-hour.toml` as it is.

One run of 5c1b8baf had 16 cores. The other 16 were saturated by builds and tests, with a load average of up to 530, and shared its disk. It **failed** two limits:
a p99 of 32.75 s for mints against 30 s, and 457 ms for acknowledgements against 100 ms. All 4,319,047 payments ended once. Brindle's blocks averaged 29,695,957 gas.

- Memory was flat. The index's disk stopped at 224 MiB, and PostgreSQL's grew by 20 MiB in the last six minutes, to 2,065.
- The slowest mint of an Ashgrove block usually took 8 s, which is the floor. It took up to 30 s in minute 8, and 43 s in the last two minutes.
  In both spells Brindle lost blocks: 8 in 90 s, and 7 in the last 210 s. The coordinators wasted 1.4% of their gas there.
- Each of Brindle's validators went from 0.9 cores to between 1.6 and 1.9, and a node that only follows from 0.46 to 0.66. The gateway stayed at 1.1.

We guessed that pinning would protect the run from the other cores, and cannot show that it did. Whether the validators' growth alone makes mints late needs the same run on an idle machine.
