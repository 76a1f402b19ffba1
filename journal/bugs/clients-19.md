Status: fixed
Test: go test -C lab ./e2e -count 1 -run '^(TestRelayWorksWhileTheNodesAreInDoubt|TestRelayGetsATransferItsConfirmationsOnAnIdleLedger)$'

# `relay` failed with one of two nodes down, and on an idle ledger

**How it showed.** With one of two nodes down, or a head older than `max_head_age`, `trestle relay` said "cannot tell" and delivered nothing.
On a ledger without empty blocks and with no coordinator, a transfer never got its confirmations.

**Cause.** Since [clients-2](clients-2.md) a wait reports nothing that it cannot prove, and relaying began only on a report. The empty
transactions of [D5](D5.md) come from the relayer of the other direction, which `relay` did not run.

**Fix.** Relaying, and paying a debt, begin on what the nodes show (`WaitOptions.Unproved`), since the contracts make both safe. The answer
still needs proof. While a transfer is confirming, a relayer that follows no signer has its source make blocks.

**Test.** Both failed on the code before the fix.

**Cost.** While the nodes are in doubt, the transfer must be named by its transaction, and the command ends only when it is final. On an idle
source, the key pays for one empty transaction for each confirmation.

**Tried against it.** A debt whose creditor is still blocked, and then is not, with one of two nodes down. By reading, if both ledgers are idle
and the destination needs several confirmations, the transfer is delivered, but is reported only with the longer `max_head_age` that the manual asks for.
A second reading found [clients-26](clients-26.md).
