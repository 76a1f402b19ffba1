Status: limit
Test: go test -C lab ./sim -count 1 -run '^Test(AReorgThatComesWithTheNextBlockCostsOnlyThatBlock|TheBlockAfterAReorgOfAshgroveMakesItGood)$'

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

**What is fixed.** A coordinator that sees the reorg before the next block makes it good in that block, and none of its batches reverts. It also outbids the
transactions that the reorg brings back. [after-a-reorg.md](../after-a-reorg.md) has both changes.

**What is left is a limit.** A block that comes together with the reorg delivers nothing, and that is how both traced runs lost theirs. A batch that is to succeed in it must be sent before
the reorg shows, so every batch would have to repeat all that a reorg could undo: some 25,000 entries at peak. Even then its builder need not include it.

P5 stands. With blocks on time, the next one delivers everything within 25 s. Releases miss 30 s only if that block is over 5 s late, and P5 is promised only while the ledgers make their blocks
on time, as [the limits](../../docs/limits.md) say.

**Test.** With the next two blocks after 12 s and 24 s, or after 15 s and 32 s, the second must deliver everything, and no batch may revert.
