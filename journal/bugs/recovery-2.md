Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestTransfersOfNothingDoNotPreventARepair$'

# One block of transfers of nothing made a repair impossible for ever

**How it showed.** After a block with 120,000 token transfers of 0 to the Vault, `audit`, `admin repair` and `admin resume` each
failed with "the reply was cut off". It took no dollar and no key.

**Cause.** The audit read every `Transfer` to or from the Vault, and gave up on a block that it could not read whole.

**Fix.** The verdict, the plan and the resume read no log of the token. The full replay counts such a block as `unread`, checks the
bridge's own entries in it, and goes on. One more query could be flooded: a creditor's `Parked` logs, which a plan reads after a true
debt was voided. A block that has too many is now read by entry number.

**Test.** The test floods both queries past a hosted node's limit, and then repairs, resumes and replays. Its original form failed at
7c56a28, and it fails if the replay gives up on the block. `TestABlockFullOfOneCreditorsDebtsDoesNotPreventARepair`, in internal/tools/audit,
has the other query, and fails without its fix. The original case, with 120,000 transfers on a running ledger, was played again
by hand: all three commands and `audit --full` exit 0.

**Cost.** None.

**Tried against it.** Every other query of the audit names chunks, a repair's epoch, or events that a stranger cannot make at will. A second
reading found one that he can, once there are many debts: [recovery-19](recovery-19.md).
