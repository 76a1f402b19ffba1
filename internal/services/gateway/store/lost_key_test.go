package store

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"trestle.example/trestle/internal/testrig/knownbug"
)

// The lost payment is so new that the home ledger has no link after it, and its destination cannot be read.
func TestALostKeyThatNoLedgerShowsYetPaysOnNoOtherRoute(t *testing.T) {
	f := replicaOf(t, filepath.Join(t.TempDir(), "gateway.db")).lead(time.Minute)
	f.route("cedar")
	restore := f.backUp()
	f.pay(1, 1)
	restore()
	var found error
	if replicaOf(t, f.location).route("cedar").accept(deposit("1"))[0].Err == nil {
		found = errors.New("the key is taken again")
	}
	knownbug.Expect(t, "known-108", "taken again", found)
}
