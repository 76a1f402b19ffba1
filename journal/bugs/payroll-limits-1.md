Status: fixed
Test: go test ./internal/tools/payroll -run 'TestAGatewaysLimitsCountTheFillersFees|TestAFileWithAnotherAccountsReference'

# A payroll passed the check of a gateway's limits, and stopped half paid

**Found by** an independent tester, on the real programs. Four fast rows of 250 passed a daily limit of 1,000. Three were paid, and one failed.

**Cause.** The check summed the rows' amounts. The gateway counts what leaves the treasury, which includes the fillers' fees.

**Fix.** Every check of a run uses one `debit`, also that of `max_amount`.

**The same check had two more gaps,** found by reading. The company's own file stopped half paid at a reference that begins with a partner's name. `GET /v1/account` now tells the company's keys
those names, in `partners`, and the file is refused whole. And a partner's file on a further route was refused, because its references begin with the route's name.

**Cost.** One field in the API. A gateway of 0.4.0 does not send it, and still fails such a row by itself.
