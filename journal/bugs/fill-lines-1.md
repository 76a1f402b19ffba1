Status: fixed
Test: go test ./internal/services/gateway/statement -run TestAFastPaymentsLineShowsItsFill

# A gateway's statement did not show fills

The line of a fast payment of 14 dollars said that it was delivered by the mint, which went to the filler. Nothing showed that the recipient got 13.993 from another transaction. A line now has the filler, its fee, what it paid and its transaction, in four new last columns.
A line that is in flight at the period's end has none of them, since its fill may be from after the period.
