Status: open
Test: go test ./internal/api -count 1 -run '^TestASuccessorsOwnPayoutDoesNotHideAStrike$'

# A successor's own debt hides from a retired bridge's API that it struck an inherited one

**How it shows.** It breaks K5, and is what the fix of [api-87](bug-api-87.md) leaves. A repair of the successor, made by hand, strikes 10 of an inherited debt of 30. The successor then parks 10 of its own for that creditor, and pays 30.
The old API calls both burns `released`, though the creditor got 30 of 40. By reading, a replay of the old bridge's events also misses a strike until the rest is paid, and any restoration after that ([api-97](bug-api-97.md)).

**Cause.** The API sees only the successor's payments, and what it owes now. Those are the same as if it had parked a forgery of 10 and then struck that, which is a sound repair.

**Fix.** Comparing the successor's debt with the index's was tried, and fixed api-87, but cannot tell these apart. Acting on every `DebtVoided` was tried there too, and takes the answers from a sound repair.
Only the order of the successor's logs shows the difference. The index would need its `Parked` logs, in pages since anyone can fill a block with them, and its rewinds. That was not tried.

**Test.** That case, as an expected failure.
