Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestAPlanTakesNoOlderRepairOnTrust$'

# After two wrong repairs in a row, no plan put the first one right

**How it showed.** In 12 of 1,000 random histories of [recovery-71](recovery-71.md). Both ends executed calls made by hand, twice. The next plan left a true debt voided, a burn passed over, or a second
copy of a payout owed. Only `audit --full` said so.

**Cause.** A plan rested on the default audit, which takes a repair for right once both ends have executed a later one. The ledgers do not show whether that one was planned.

**Fix.** `admin repair`, `resume` and the handover match all incidents. In two histories the default audit then called a transfer lost, which an older wrong repair had had paid. It now matches all incidents before it says so.

**Test.** A true debt that stayed voided without the fix. Seeds 784 and 1064 of `TestPlansPayExactlyAfterAnyCallsMadeByHand` are those two histories.

**Cost.** Those commands read the logs of every past incident. The default audit still missed such a mistake ([recovery-74](recovery-74.md)).

**Tried against it.** The histories of recovery-71. A second reading found [recovery-74](recovery-74.md), [-76](recovery-76.md), [-77](recovery-77.md) and [-78](recovery-78.md).
