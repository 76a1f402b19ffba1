Status: fixed
Test: go test ./internal/engine/sending -run TestEveryOtherRouteRefusesAReference && go test -C lab ./e2e -run TestAGatewayPaysALedgerReferenceOnOneRouteOnly

# A gateway paid a payroll's row that another account had paid on another route

**Found by** the review of 0.4.0, and reproduced by an independent tester. A wallet paid a row of 900 on Brindle, and a gateway paid it again on Cedar.

**Cause.** Three lists judged an order, and the gateway's did not look for rows on other routes.

**Fix.** A row's text belongs to one route ([a-reference-has-one-route](../a-reference-has-one-route.md)), so the gateway refuses it at once. The lists are now [one](../one-judge.md). It costs no gas.
