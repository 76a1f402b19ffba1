package store

import (
	"errors"
	"path/filepath"
	"testing"

	"trestle.example/trestle/internal/testrig/knownbug"
)

func TestALedgerReferenceIsTakenOnOneRoute(t *testing.T) {
	f := replicaOf(t, filepath.Join(t.TempDir(), "gateway.db"))
	first, second := deposit("1"), deposit("2")
	first.Request.LedgerReference = "invoice 7"
	second.Request = first.Request
	cedar := f.route("cedar")
	f.is(f.accept(first)[0].Err, nil)
	var found error
	if cedar.accept(second)[0].Err == nil {
		found = errors.New("both routes have taken it")
	}
	knownbug.Expect(t, "two-routes-3", "both routes", found)
}
