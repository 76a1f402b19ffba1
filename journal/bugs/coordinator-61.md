Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestPayoutsThatGetCheaperDoNotMakeAStrangerATwin$'

# If payouts get cheaper, a stranger who does a third of the work passes for a twin

**How it shows.** It is what is left of [coordinator-50](coordinator-50.md), and breaks T1, T6 and T9. In that entry's model, the coordinator's last payouts cost 40,000 gas each, and those that the stranger then delivers cost 12,000.
A lone coordinator never outbids it, and releases wait 67 s after eight blocks. At 560b19e they waited 27 s. With two coordinators they wait 19 s.

**Cause.** A rival's deliveries are priced by the coordinator's own last batch, and it gets no new one in while it is shut out. By reading, a stranger can make that batch dear by burning to new addresses.

**Fix.** That of [coordinator-53](coordinator-53.md). The price of a rival's deliveries no longer excuses it until the coordinator has itself come first and not kept pace.

**Test.** That case, which was an expected failure. The wei that wins a tie ([coordinator-63](coordinator-63.md)) is also enough to pass it, so coordinator-53's second test is the stricter one.

**Cost** and what was tried are in coordinator-53.
