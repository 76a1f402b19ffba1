package signer

import (
	"slices"
	"testing"

	"trestle.example/trestle/protocol"
)

// Nothing is delivered. A signer that lags serves what this one did that many blocks earlier.
func TestASignerSharesARecentHeightWithOneThatIsFarBehind(t *testing.T) {
	const blocks = 1_200
	w := newWorld(t)
	w.attester = NewAttester(testRoute, w.source, w.destination, testKey, memoryStore{}, maxHeadAge)
	w.resize(256)
	behind := map[int][]uint64{}
	for block := range blocks {
		w.source.Mine(10)
		if w.run(); slices.Contains([]int{100, 275, 600, 1_000}, blocks-block) {
			behind[blocks-block] = totalsOf(w.attester.Feed().Page(protocol.FeedQuery{}).Checkpoints)
		}
	}
	current := totalsOf(w.page().Checkpoints)
	for lag, theirs := range behind {
		newest := theirs[len(theirs)-1]
		if !slices.ContainsFunc(theirs, func(total uint64) bool { return total+uint64(lag/4) >= newest && slices.Contains(current, total) }) {
			t.Errorf("it shares none of the last %d heights of a signer that is %d behind", lag/4, lag)
		}
	}
}
