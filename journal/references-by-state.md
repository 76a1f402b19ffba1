# Paying once by state

**Problem.** A batch recorded its references only in a running hash, so each payment first read all of its sender's batches: 2,044 requests and 93 MB after 1,000 of them. A reference on a single transfer cost 36,000 gas.
The aims were one read of state, at most 11,000 gas for a numbered reference, and 1,100 for a whole deposit in a batch of 500.

| Option | Outcome |
| --- | --- |
| A slot for each reference | 24,689 gas a deposit. Kept for texts |
| A bitmap of used numbers | A prototype took 1,140: a fresh slot for every 256 |
| The next number, and a bitmap of skipped ones | A prototype took 1,056. A jump costs a slot for every 256 skipped, so a series had to start near zero |
| The next number, and one record for each jump | Kept. A jump of any length costs one slot, and a late number is found by binary search |

**Finding the payment behind a reference.** A bit says that a number is used, and not for what. To report a conflict, a client needs the payment's block, and nodes limit the range of a query.
A pointer from each use to the one before it makes a chain, whose length has no bound. A slot for each use costs 22,100 gas. So a record is written at every 64th use, which is 345 gas each, and the
chain from there has at most 64 links. Those records are the ones that a jump writes, so one search finds both. A log of its own for the pointer would have cost 1,900 gas, and missed the 11,000. It rides in `Queued`.
A numbered reference now costs a single transfer 10,954 gas.

**The window.** A user who burns rarely would pay 22,100 gas for the first use of a series and 5,000 for each later one, and the aim for a signed burn is 17,000 in all. So series zero on Brindle is 64 bits beside her
balance. `References` routes every other path to the same bits. A review found that a deployment could wire the two apart, and then pay each signed burn twice. The Minter's constructor now checks that.

**Wrong guesses.** The first marker of a numbered reference was 0xff and seven zeros, which are cheap in calldata. Version 1 takes any 32 bytes, and a type byte with a counter is a likely choice, so such a reference would
have been paid again. The marker that was kept costs 84 gas more. The first look-up of a late number scanned back for the start of its use, at up to 540,000 gas. A second bitmap of starts made it constant.

**Instant payments are all or nothing.** A run of numbers is used up as one. If a refused recipient were passed over, its reference would read as paid.

**Linked batches** extend a hash by an ID that the sender chooses, and not by the batch's content. A sender can then drop a bad payment from one batch without voiding those that it has signed after it.
A tag and its share of the link cost 126 gas a deposit.
