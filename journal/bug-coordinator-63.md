Status: open
Test: go test ./internal/coordinator -count 1 -run '^TestACoordinatorMakesUpForTheFirstBlockOfACrowd$'

# A block lost to a sudden crowd makes releases late, if blocks have little to spare

**How it shows.** It breaks T1 and T9, and needs no attacker. In a model, others begin to fill every Ashgrove block at the going tip or more. If a block holds one and a half times the releases, they wait 35 s or so, with one coordinator or two.
With a twelfth to spare, they wait 71 s with one and 37 s with two. In blocks that hold three times the releases, they wait 24 s. The 35 s and 71 s were the same at 560b19e. It was not played on real processes.

**Cause.** By reading, the coordinator bumps its tip only after a block has left it out, and the next blocks have too little room to make up for that one. The longer waits were not traced.

**Why it is open.** No fix has been tried.

**Until then.** Run two coordinators.

**Test.** The first case, with one coordinator, which is expected to fail.
