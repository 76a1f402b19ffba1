package gateway

import (
	"path/filepath"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
)

func TestAnSQLiteFileServesOneReplicaAtATime(t *testing.T) {
	path := filepath.Join(t.TempDir(), "data", DatabaseFile)
	first := must.Get(lockFile(path))
	if _, err := lockFile(path); err == nil {
		t.Fatal("a second replica starts")
	}
	must.NoError(t, first.Close())
	must.NoError(t, must.Get(lockFile(path)).Close())
}
