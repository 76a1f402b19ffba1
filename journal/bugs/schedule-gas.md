Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestAFloodCannotRunACancellationOrAnAcceptanceOutOfGas$'

# Under Amsterdam, a stolen admin could run `cancel-all` out of gas

**Found by** a search for every fixed figure of gas.

**How it showed.** A thief can fill the schedule after a cancellation has been estimated, so that call and the acceptance of a new admin get 3,000,000 gas besides.
Under Amsterdam they take 4,256,659 and 4,382,892 with a full schedule, because each write costs 10,000.

**Fix.** They get 6,000,000, under any rules, since a Safe may run them after a fork. The test now has Amsterdam's rules.

**Cost.** Unused gas is not charged, but the key needs the coin for it in hand.
