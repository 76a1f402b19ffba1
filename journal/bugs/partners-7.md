Status: fixed
Test: go test ./internal/tools/payroll -run TestAFileThatIsOverTheLimitsOfTheKeysAccountIsRefusedWhole

# A payroll that was over its account's limit was paid in part

**Found by** paying two rows of 9 dollars with a partner's key, whose account had 11 left for the day. One was paid and one failed, where a key's own limit refuses the file before anything is sent.

**Cause.** The check read only the key's limits.

**Fix.** It reads the account's too. It also refuses a partner's references that lack its name, each of which had cost a logged refusal.

**Test.** It fails without the fix.
