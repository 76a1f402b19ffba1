Status: fixed
Test: go test -C lab ./e2e -run TestTheWebAppSignsOnlyWhatIsMeant/equal_link

# Two equal payment links were settled by one payment

**Found by** an independent test of the web app. Two tabs showed "Delivered" for one transfer.

**Cause.** A link's form took the reference of an undecided payment of the same amount, from any tab.

**Fix.** A link with an amount always starts a new reference. If an equal payment is open, the form asks whether to resume that one.

**Test.** It fails without the fix.

**Cost.** After a reload of such a link, resuming takes one more click.
