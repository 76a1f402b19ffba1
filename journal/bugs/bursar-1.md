Status: fixed
Test: go test ./internal/tools/payroll -run NewerThanTheRepair

# After two repairs, a refusal named only the first delivery

**Found by** an independent test of the clients' fixes. The order was the second, so its sender called it new, and it was paid again. It came from the fix of [purse-6b](purse-6b.md).

**Cause.** The message had one match, and a time that passed them all.

**Fix.** The Go client and the SDK count every match, and name up to ten.

**Test.** It fails without the fix.

**Cost.** None.
