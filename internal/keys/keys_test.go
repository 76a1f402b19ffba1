package keys_test

import (
	"errors"
	"math/big"
	"os"
	"path/filepath"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/must"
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
	signsForEthereum(t, key)
	return key
}

// A token picks either s and gives no v, so it takes many signatures to meet every case.
func signsForEthereum(t *testing.T, key keys.Key) {
	t.Helper()
	for i := range byte(64) {
		digest := crypto.Keccak256Hash([]byte{i})
		signature, err := key.Sign(digest)
		must.NoError(t, err)
		public, err := crypto.SigToPub(digest[:], signature[:])
		must.NoError(t, err)
		r, s := new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:64])
		if crypto.PubkeyToAddress(*public) != key.Address() || !crypto.ValidateSignatureValues(signature[64], r, s, true) {
			t.Fatalf("%x is not a signature by %s that a contract accepts", signature, key.Address())
		}
	}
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
