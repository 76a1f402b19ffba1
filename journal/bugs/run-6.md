Status: fixed
Test: go test ./internal/services/gateway/store -count 1 -run 'DoNotDependOnTheDatabasesClock'

# With the database's clock hours off, a final statement left out payments

**How it showed.** An independent test of the runbooks made a payment while PostgreSQL's clock was three hours fast. The final statement had 0 sent, and nothing `missing`.

**Cause.** Batches were chosen for a period by the database's clock, with an hour's slack.

**Fix.** The leader's clock dates them. A leader whose clock is far from the ledgers' can neither seal nor follow.

**Test.** It sets the database's clock three hours fast and nine slow. In the original case the statement now has the 700.

**Cost.** None. Batches that were dated wrongly before stay so.
