Status: open
Test: go test -C lab ./sim -count 1 -run '^TestFinalDepositsMoveWhileAShorterBranchRegrows$'

# After a reorg to a shorter branch, signers abstain until it has regrown

**How it shows.** Seed 84021869, a storm, ends with `stalled at tick 330`: Brindle has minted nothing for 38 s after the faults ended, with deposits due. It is a delay. The run stops there, and had found nothing wrong until then.

**Cause.** At tick 281, just after a long outage, Ashgrove's blocks 222 to 228 give way to one. Four of the five signers have height 228 in their records. `checkRecord` in internal/signer/record.go gives no answer below the recorded height,
because a node that resyncs also passes through orphaned branches. So from tick 288 on they report "has not reached height 228, which was signed before", and sign nothing new.
That includes two deposits of lane 1 from block 163 or before, which the reorg did not touch. Six blocks take 72 s, and Ashgrove is at 226 when the simulation gives up.

**Not established.** This is read from the trace and the code, and no experiment confirmed it. It was not traced why the signatures from before the reorg did not get those deposits delivered, so there may be a second cause.
That they move at height 228 follows from the code, and was not seen.

**Why it is open.** No fix has been tried. The check guards against signing two histories, so a change to it needs more testing than there was time for. One to try: below the recorded height, go on signing what the record already covers,
if the node's chain has the record's anchor.

**Until then.** Wait for the source to reach the height that the signers name. Do not wipe their records.

**Test.** It replays the seed, whose story and oracle are unchanged.
