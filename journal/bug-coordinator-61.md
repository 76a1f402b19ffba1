Status: open
Test: go test ./internal/coordinator -count 1 -run '^TestPayoutsThatGetCheaperDoNotMakeAStrangerATwin$'

# If payouts get cheaper, a stranger who does a third of the work passes for a twin

**How it shows.** It is what is left of [coordinator-50](bug-coordinator-50.md), and breaks T1, T6 and T9. In that entry's model, the coordinator's last payouts cost 40,000 gas each, and those that the stranger then delivers cost 12,000.
A lone coordinator never outbids it, and releases wait 67 s after eight blocks. At 560b19e they waited 27 s. With two coordinators they wait 19 s.

**Cause.** A rival's deliveries are priced by the coordinator's own last batch, and it gets no new one in while it is shut out. By reading, a stranger can make that batch dear by burning to new addresses.

**Why it is open.** No fix has been tried. The rule is [coordinator-24](bug-coordinator-24.md)'s, and stays: at 560b19e, twins in blocks that hold 35% of the traffic raised their tips to 200 gwei or more with no attacker.

**Until then.** Run two coordinators. The stranger pays for every block in full.

**Test.** That case, which is expected to fail.
