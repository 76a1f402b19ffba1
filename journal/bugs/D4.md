Status: fixed
Test: go test -C lab -tags anvil ./e2e/anvil -count 1 -run '^TestDeployRefusesWhatCannotWork$'

# `deploy` accepted a depth at which no service starts

**How it showed.** It deployed with 140 confirmations on a node that keeps 128 states. No service then started, but deposits still locked
money.

**Cause.** Nothing asked the node for the state that the services would read.

**Fix.** `deploy` reads the state as far back as the deepest lane and a signer's window, and refuses the plan if the node lacks it, or if the
chain is too young to tell. `doctor` does the same on each operator's nodes. A chain for which no count of blocks will do takes a
`finality_tag`.

**Test.** The cases "deeper than any state", "no room for the window" and "too young to tell" are refused, and 90 confirmations pass. They
failed with the probe taken out.

**Cost.** None.

**Tried against it.** The admin could set the same depth later: see [recovery-15](recovery-15.md).
A second reading ran the test and read the probe. It found nothing.
