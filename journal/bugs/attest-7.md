Status: fixed
Test: go test ./internal/services/coordinator ./internal/engine/following ./internal/services/api -run 'HeightThat.*HasPassed'

# One liar beside one lagging node freezes large transfers that three honest signers have signed

**Found by** an independent test of the quorum. One signer was down, one published only its lane checkpoints, and one was 40 s behind. Lane 0 ran at full speed.
A deposit and a burn of 100,000 were not delivered after 130 s, and their status said "2 of 3 signatures".

**Cause.** A height checkpoint was asked for, and kept, only if its sum of counts exceeded that of the cursors. Lane checkpoints took lane 0 ahead, so each height of the slow signer had
a smaller sum, although it was ahead in lane 2. The coordinator, `trestle relay`, the Go client's status and the API all made that comparison.

**Why the checks missed it.** No liar of the lab withheld only its height checkpoints, and all lanes caught up when a fault ended.

**Fix.** A checkpoint is compared with the cursors lane by lane. Sums order only height checkpoints among themselves. The feed has a new parameter, `beyond`, so that a reader still gets what it needs in one request.
A signer of 530cbd75 ignores that parameter, and its readers then page through the checkpoints that were delivered lately.

The API also lost the votes of a delivery that a reorg undid, while it held later ones. It now reads the feeds again when a cursor goes back.

The lab's liar `withhold` and the scenarios `late-signer-40s.toml` and `late-signer-90s.toml` now play this, and judge each lane while the fault lasts.

**Runs,** at 161f0fd9, each on about ten shared cores. `late-signer-40s` passed: the lanes' p99s were 18, 41, 45 s for mints and 15, 41, 54 s for releases, against a limit of 70 s.
`late-signer-15s` and `late-signer-90s` were started side by side, beside other tests, and stopped with no verdict. The load average passed 180, and Brindle made only 544 and 435 blocks in about 800 s.
At 04dd7b2a both passed, on eight cores. At 15 s the p99s were 21, 19, 19 s and 28, 28, 28 s, against 45 s. At 90 s they were 16, 29, 93 s and 14, 100, 103 s, against 120 s.
