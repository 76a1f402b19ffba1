Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheWebAppFindsTheRightTransfer$/^void_cursor$'

# A list in the web app never loaded again after a reorg

**How it showed.** When a reorg came between two pages, the API answered 410. The list asked for that page for ever, and showed no
way back.

**Cause.** The app took every error for a passing one.

**Fix.** It goes back to the first page.

**Test.** The second page of a list, and of a transaction, answers 410. Without the fix, the list had not come back after 60 s.

**Cost.** None.

**Tried against it.** Nothing more.
