# The last timings

**Question.** Is the finished bridge faster than version 1, and than the first commit that worked?

**Method.** Two commits played one scenario in turn, the older first, on three new seeds and with no warm-up. Each used its own lab.
Each comparison had a 32-core virtual machine (AMD EPYC, 128 GiB) that ran nothing else, on a host with other tenants.

```sh
make build && bin/trestle-lab run SCENARIO.toml --out result   # in each checkout, with each seed in the file
```

The checker passed all twelve runs, and there were no others. [runs.csv](../docs/results/runs.csv) has more of their figures; the reports were not kept.
Times are in seconds. The *services* are the coordinators, the signers, the API servers and the monitor, and their CPU time is given in that order.

## Against version 1

9d57691 and 108e0de played `lab/scenarios/real-peak-short.toml`, with only the seed changed. Every transfer ended: about 45,000 each way in a run.

| Seed | Commit | Mint p50, p99, max | Release p50, p99, max | Mean and most gas in an Ashgrove block, in millions | Services' CPU | Machine's CPU |
| --- | --- | --- | --- | --- | --- | --: |
| 97201 | 9d57691 | 4.04, 8.96, 8.97 | 6.01, 12.09, 12.11 | 26.33, 29.0 | 23 + 11 + 39 + 4 = 77 | 808 |
| 97201 | 108e0de | 1.09, 2.07, 2.97 | 6.04, 12.04, 12.04 | 9.66, 13.3 | 24 + 12 + 20 + 3 = 59 | 686 |
| 97202 | 9d57691 | 4.09, 8.94, 8.98 | 6.01, 12.10, 12.10 | 26.41, 28.8 | 24 + 11 + 39 + 4 = 78 | 790 |
| 97202 | 108e0de | 1.10, 2.09, 2.99 | 6.04, 12.04, 12.04 | 9.72, 13.2 | 24 + 11 + 20 + 3 = 58 | 680 |
| 97203 | 9d57691 | 4.03, 8.01, 8.92 | 6.00, 12.09, 12.09 | 26.28, 29.0 | 25 + 12 + 41 + 5 = 83 | 850 |
| 97203 | 108e0de | 1.11, 2.08, 2.98 | 6.04, 12.04, 12.04 | 9.68, 13.4 | 26 + 12 + 21 + 3 = 62 | 755 |

A mint's p99 is about a quarter of version 1's, and an Ashgrove block takes 63% less gas. Releases wait for Ashgrove's next block in both.

**What is worse.**

- A signer's peak memory rose from 49 to 70 MiB, a coordinator's from 60 to 85, and the monitor's from 53 to 71.
- The median release is 0.03 to 0.04 s later.
- Brindle's fullest block took 16.5M to 16.8M gas in place of 8.3M to 8.4M, since mints go in fewer, larger batches. Its mean fell from 4.5M to 2.7M.
- Ashgrove's fullest block is above the 10.0M to 10.4M of 119845b. [Five peaks](five-peaks.md) saw the same once the coordinator gathered releases only under heavy traffic.

## Against the baseline

ad35778 and cdd5129 played `lab/scenarios/peak.toml`, with all five minutes of its traffic: about 90,000 single transfers each way.
To fit six runs into an hour, the file got `drain = "100s"` and lost `drained = true`, [as before](measured-version-1.md#against-the-baseline).
That leaves out the 1.4 to 1.5% of deposits that were still waiting for their depth. With seed 97103, one refund was also still under way on each side. Every burn ended.

| Seed | Commit | Mint p50, p99, max | Release p50, p99, max | Services' CPU | Machine's CPU | CPUs' wait for the host |
| --- | --- | --- | --- | --- | --: | --: |
| 97101 | ad35778 | 2.35, 3.40, 3.40 | 7.27, 12.97, 13.25 | 48 + 43 = 91 | 2,496 | 23 |
| 97101 | cdd5129 | 1.50, 3.30, 3.30 | 6.85, 12.78, 12.87 | 74 + 57 + 85 + 8 = 224 | 2,382 | 22 |
| 97102 | ad35778 | 2.36, 3.43, 3.43 | 7.53, 12.82, 12.89 | 44 + 37 = 81 | 2,227 | 3 |
| 97102 | cdd5129 | 1.46, 3.28, 3.28 | 7.24, 12.84, 12.89 | 76 + 60 + 91 + 8 = 235 | 2,465 | 104 |
| 97103 | ad35778 | 2.36, 3.44, 3.44 | 7.56, 12.85, 12.96 | 46 + 39 = 85 | 2,309 | 65 |
| 97103 | cdd5129 | 2.07, 3.32, 3.33 | 6.98, 12.88, 12.97 | 81 + 64 + 96 + 9 = 250 | 2,575 | 545 |

The median mint is 0.3 to 0.9 s sooner, and the p99 0.1 to 0.15 s. A release's p99 has not changed: it was better in one run and slightly worse in two.
The last run waited much longer for its host than the others, which may explain its median.
The baseline's lab reports no gas. With cdd5129, delivering a mint took about 21,400 and a release about 20,200.

**What is worse.**

- The coordinators and signers take 44 to 71% more CPU than the baseline's. The cause was not traced. The baseline ran no API servers and no monitor.
- The largest node grew from 1,270 to 1,436 MiB.
- No run reached the mint p99 of about 2.5 s that commits before version 1 had in three runs of six.

## What was not timed

Later commits change the API, the gateway, payrolls and the clients. Between cdd5129 and a12d2b8, none changes the contracts, the signer or the coordinator.
