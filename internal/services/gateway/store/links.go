package store

import reads "trestle.example/trestle/internal/engine/reading"

// prunedLinksMigration keeps 8 bytes of each link for ever, once the batch that follows it has been pruned.
// A node that lags can show any of them as its ledger's last, which is no sign of a loss.
var prunedLinksMigration = migration{statements: "CREATE TABLE gateway_pruned_links (link BIGINT PRIMARY KEY)"}

// keepLinks comes before some batches are deleted.
func (t *session) keepLinks(batches []int64) {
	t.exec("INSERT INTO gateway_pruned_links SELECT link FROM gateway_batches WHERE number = ANY($1) AND link + 0 <> 0 ON CONFLICT DO NOTHING", batches)
}

func (t *session) isPrunedLink(hash reads.LinkHash) (bool, error) {
	found, err := column[int64](t, "SELECT link FROM gateway_pruned_links WHERE link = $1", short(hash[:]))
	return len(found) > 0, err
}
