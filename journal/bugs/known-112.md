Status: fixed
Test: go test ./internal/engine/sending -run 'TestTwoOrdersThatAreSignedAtOnce|TestANumberThatPaidBeforeItsOrderWasNew'

# A new payment was reported as made, and was not

**Found by** the review of 0.4.0, and reproduced by an independent tester. Two orders of 20 took their numbers from `nextInWindow` before either was sent. Both were reported as sent, and the recipient had 20.

**Cause.** The next number was the ledger's highest plus one. Two orders with one number, recipient and amount are one payment, and so are an old payment and a new order after a counter has gone back.

**Fix.** A client, in Go and in the SDK, counts on from the numbers that it has given out in the last day. A number whose payment is over 15 minutes older than the order's `newSince` is a conflict, and no repeat.
A text is left alone, since an order that is stored anew under an old text is far likelier a retry.

**Cost.** One more request for the retry of a number that has a `newSince`. An account that abandons 64 numbers in a row must cancel one of them, or wait a day.

**Not covered.** Two clients that number one account's orders at the same moment look, on every ledger, exactly like a retry. The manuals say to number an account in one client. So does next month's payroll with this month's references, which the command shows as paid before it sends.
