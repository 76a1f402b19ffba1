Status: open
Test: go test -C lab ./sim -count 1 -run '^TestReleasesKeepP5AfterAReorgThatCostsABlock$'

# Releases miss P5 when a reorg costs them a block, and the ledger is also late

**How it showed.** At 7c56a28, in the first 230 s of `mixed-peak`, releases had a p99 of 42.8 s and mints 14.2 s. The whole network and a recorder
of its clients shared 12 cores, which were full. The same window was played at e7ea31b on 6 cores: the slowest release took 31.7 s, their p99 was 29.6 s, and
that of mints 14.8 s. At e022b56 on 12 cores the slowest took 25.0 s.

**Cause.** In both of the later runs, the slowest releases became final just after the last block before the 4-block reorg at 103 s.

1. The reorg leaves the cursors 3,200 to 3,900 entries back. By reading, that is because it shuffles the batches of the two coordinators.
2. The leader starts the next block the moment that it has applied the reorg. The batches that wait for it start at the old cursors, so it delivers
   nothing. The coordinator planned anew as soon as its node showed the reorg, 0.2 s before that block was started, which was too late.
3. The block after that delivers everything. That makes two block times, or 24 s, and leaves 6 s for the ledger's own delays.
4. On 6 cores the leader, busy with the reorg, started the first block 3 s late, and took 4.7 s to fill the second.

The first run left no logs, so its 42.8 s was not traced. It had the same reorg, which the other validators took 17 to 19 s longer than the leader to
execute, against 13 s here. That lag alone is not the cause: with two validators 18 s behind during such a reorg, at low traffic, no release after the reorg waited
over 13 s, at 7c56a28 or at e7ea31b.

**Fix.** None, and we see none in the bridge. Only two blocks were published in those 31.7 s. A batch that is to succeed in the first must be sent before
the reorg shows, so every batch would have to repeat all that a reorg could undo, which at peak is some 25,000 entries, or six times what a transaction
holds. Making the stand-in wait after a reorg would only hide the case.

**Test.** It is marked as expected to fail. A reorg undoes a block's deliveries, and the next two blocks come after 15 s and 32 s, as they did on 6 cores.
A release waits 33 s. With those blocks on time, the same test requires P5, which holds.

**Cost.** None.

**Tried against it.** A second reading ran the test, which fails for its stated reason, and read the stand-in's producer and reorg and the scenario. The second
coordinator is the hostile one of `mixed-peak`, so no change to ours keeps its batches out of the shuffle. A block that follows a reorg at once is no defect of
the stand-in: on Ethereum, a reorg usually arrives with the new block. Whoever builds that block need include no delivery, and if the next comes
after 30 s, no bridge can keep P5.

**Until then.** Releases go on by themselves. Leave the nodes spare CPU.
