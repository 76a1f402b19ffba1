Status: open
Test: go test ./internal/index -count 1 -run '^TestARestorationDoesNotGoToABurnThatAForgeryHasMadeGood$'

# A restoration goes to a burn that a forgery has made good, and a later burn stays voided

**How it shows.** It breaks K5. In random histories, in a second reading of [clients-71](bug-clients-71.md). A call made by hand strikes a burn of 10. A forged payout of 10 is parked and paid, and the plan sets one off against the other.
Another call by hand strikes a burn of 20, and the plan restores that. The index calls the first burn `owed`, and the second `voided`. In that history the client called both `owed`, so 30 where 20 is. The money is right.

**Cause.** By reading, `restore` reopens the oldest struck payout first, and too little is left for the second. The doubt of clients-71 covers only a payout that is still struck, and only forgeries after its own strike.

**Fix.** None was tried. Every payout of that creditor that was ever struck would have to be in doubt, and so would more pages.

**Test.** That case, for the index, as an expected failure.
