Status: fixed
Test: go test ./internal/tools/audit -count 1 -run '^TestANodeThatIsBehindDuringAReorgAccusesNobody$'

# The audit accused an honest bridge when its node lagged during an allowed reorg

**How it showed.** With a node four blocks behind during a reorg of six, the audit said UNSOUND, and named a mint that "ashgrove has no such
entry" for.

**Cause.** It waited only if an inbox's count was ahead. The old branch had as many entries, in another order.

**Fix.** Only an entry that is final on the nodes can accuse. If a lane leaves its source's history at one that is not, the audit waits,
and after a minute gives no verdict and names the block to wait for. Every lookup comes from the branch of the audited block.

**Test.** It failed with that check taken out. `TestTheAuditOfARunningNetworkAccusesNobodyDuringAReorg`, in lab/e2e, is the original case on
a running network.

**Cost.** A forgery in the place of a new entry is named only once that entry is final: up to its lane's wait later.

**Tried against it.** Two nodes that keep up outvote the one that lags. `TestAForgeryInThePlaceOfANewEntryIsNamedOnceThatIsFinal` shows that
a theft is named at exactly that block. An inbox that was ahead by count could still be accused if its ledger's clock was slow, so that wait
now goes by this machine's clock too (`TestANodeThatIsBehindAccusesNobodyWhenTheOtherLedgersClockIsSlow`).
A second reading had an honest bridge accused through a source that stamps its blocks 20 s late, on a node 15 s behind
(`TestANodeThatIsBehindAccusesNobodyWhenItsOwnLedgersClockIsFast`, which fails without the fix). Unless both ends are paused, the audit now also waits
out the 30 s by which a stamp may be ahead. A theft on a running bridge is named that much later.
A further reading read that change and ran its test, and found nothing.
