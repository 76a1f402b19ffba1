Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^(TestForgeryAgainstAnIdleSourceIsPausedInTime|TestAskingForABlockDelaysNoPause|TestForgeryAgainstAnIdleSourceIsPausedBetweenTwoResumes|TestForgeryAgainstASlowSourceThatGoesIdleIsPausedInTime)$'

# A theft against an idle source was bounded only by the caps

**How it showed.** On a ledger that makes no empty blocks, a forged release stood until somebody else sent that ledger a
transaction.

**Cause.** Only a source block stamped after a delivery proves that its entry is missing.

**Fix.** When such a delivery waits and the source's head stands still, the monitor sends an empty transfer to itself there. Until
its node shows that transfer, a pause goes out under both nonces.

**Test.** At each second of Ashgrove's block, the Vault is paused in the block after the forgery. All twelve fail without the
transfer, and the second test fails without the second nonce.

**Cost.** One plain transfer's gas when a node stands still behind honest deliveries, and perhaps a second pause.

**Tried against it.** A node that stands still while the transfer is mined, with a restart. A source that is halted takes no
transaction and looks exactly like a node that is cut off, so there the monitor is `blind`, and `max_unverified` is the operator's
choice.
A second reading broke it twice. No block was asked for while any finding was open, so a theft from the ledger that the admin had
resumed first stood for good. And an idle Ashgrove was asked only after 27 s, which is now 15 s. The last two tests failed before.
The pause under two nonces was only read.
