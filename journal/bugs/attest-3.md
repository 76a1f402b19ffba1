Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^(TestAReorgThatIsShallowerThanTheLaneWaitsPausesNothing)$'

# The monitor paused after a reorg that was shallower than the transfer's lane waits

**Found by** an independent test of the contracts and the quorum.

**How it showed.** A deposit was minted on its 32 confirmations, and Ashgrove replaced 12 empty blocks with one. Both ledgers were paused for `deep_reorg`.

**Cause.** The monitor bounded every lane's reorgs by lane 0's confirmations.

**Fix.** The earliest time at which an entry can have been final counts from the entry's own block.

**Test.** It fails on 530cbd75, whether the monitor watches, restarts or is wiped. The case that first showed it fails on 530cbd75's programs, and passes now.

**Cost.** Every forgery is paused as before, and so is every early delivery that the monitor sees while the source misses no slot. Two kinds of early delivery of *true* entries in lanes 1 and 2 now only raise `suspicious`,
because a reorg that the lane allows leaves the same blocks:

- One that is early by no more than the time that the source lost against `min_block_time` while the entry waited. Before, only the time lost in the last seven blocks of Ashgrove, or two of Brindle, was allowed.
- One made in the monitor's absence, which only the order of the two ledgers' deliveries proved. That order must now show that the delivery came before the entry's own block.
