package keys_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/keys/keystest"
	"trestle.example/trestle/internal/plumbing/must"
)

// createAndOpen holds a key to what every kind must do.
func createAndOpen(t *testing.T, config keys.Config) keys.Key {
	t.Helper()
	created, err := keys.Create(config)
	must.NoError(t, err)
	if _, err := keys.Create(config); !errors.Is(err, keys.ErrExists) {
		t.Fatalf("making the key a second time gave %v", err)
	}
	key, err := keys.Open(config)
	must.NoError(t, err)
	if key.Address() != created.Address() {
		t.Fatalf("made %s, and opened %s", created.Address(), key.Address())
	}
	keystest.SignsForEthereum(t, key)
	return key
}

func TestANewKeystoreIsPrivateAndNeverReplaced(t *testing.T) {
	dir := t.TempDir()
	config := keys.Config{Keystore: filepath.Join(dir, "key.json"), PasswordFile: filepath.Join(dir, "password")}
	createAndOpen(t, config)
	files, err := os.ReadDir(dir)
	must.NoError(t, err)
	for _, file := range files {
		if info, err := file.Info(); err != nil || info.Mode() != 0o600 || len(files) != 2 {
			t.Errorf("among %d files: %v %v", len(files), file, err)
		}
	}
}
