package keys_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/must"
)

func TestFilesWithAByteOrderMarkOpenOrNameIt(t *testing.T) {
	const mark = "\ufeff"
	dir := t.TempDir()
	config := keys.Config{Keystore: filepath.Join(dir, "key.json"), PasswordFile: filepath.Join(dir, "password")}
	must.Do(os.WriteFile(config.PasswordFile, []byte(mark+"secret\r\n"), 0o600))
	created := must.Get(keys.Create(config))
	must.Do(os.WriteFile(config.Keystore, append([]byte(mark), must.Get(os.ReadFile(config.Keystore))...), 0o600))
	if key, err := keys.Open(config); err != nil || key.Address() != created.Address() {
		t.Fatalf("a key does not open with the password file that it was made with: %v", err)
	}

	must.Do(os.WriteFile(config.PasswordFile, []byte(mark+"another\r\n"), 0o600))
	if _, err := keys.Open(config); err == nil || !strings.Contains(err.Error(), "byte order mark") {
		t.Fatalf("a refused password with a mark gives %v", err)
	}
}
