Status: open
Test: none

# The Go client can show a held fast deposit without its fill

A fast deposit is filled and delivered, and a reorg deeper than its lane waits then renumbers it. While it is `held`, the Go client and the commands show no `fill`, which reads as if the recipient had not been paid. The API shows the fill.

**Cause.** `records.Fill` searches the logs only if the deposit's own delivery took a fill, or if the Minter still has the fill as unpaid. The delivery under the old number has cleared that. It was found by reading, and has not been staged.
