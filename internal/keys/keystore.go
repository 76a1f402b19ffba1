package keys

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime/debug"

	"github.com/ethereum/go-ethereum/accounts/keystore"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/google/uuid"

	"trestle.example/trestle/internal/fsutil"
)

func openKeystore(config Config) (Key, error) {
	encrypted, err := os.ReadFile(config.Keystore)
	if err != nil {
		return nil, fmt.Errorf("read the keystore: %w", err)
	}
	password, err := readSecret(config.PasswordFile)
	if err != nil {
		return nil, fmt.Errorf("read the keystore's password: %w", err)
	}
	// Standard scrypt takes 256 MB, more than a service needs for the rest of its life.
	defer debug.FreeOSMemory()
	key, err := keystore.DecryptKey(encrypted, password)
	if err != nil {
		return nil, fmt.Errorf("unlock %s with the password in %s: %w", config.Keystore, config.PasswordFile, err)
	}
	return InMemory(key.PrivateKey), nil
}

func createKeystore(config Config) (Key, error) {
	if _, err := os.Lstat(config.Keystore); err == nil {
		return nil, fmt.Errorf("%s: %w", config.Keystore, ErrExists)
	}
	password, err := readOrMakePassword(config.PasswordFile)
	if err != nil {
		return nil, err
	}
	private, err := crypto.GenerateKey()
	if err != nil {
		return nil, err
	}
	key := &keystore.Key{Id: uuid.New(), Address: crypto.PubkeyToAddress(private.PublicKey), PrivateKey: private}
	encrypted, err := keystore.EncryptKey(key, password, keystore.StandardScryptN, keystore.StandardScryptP)
	if err != nil {
		return nil, err
	}
	if err := fsutil.WriteNew(config.Keystore, encrypted, 0o600); err != nil {
		return nil, err
	}
	return InMemory(private), nil
}

func readOrMakePassword(path string) (string, error) {
	password, err := readSecret(path)
	if errors.Is(err, fs.ErrNotExist) {
		password = rand.Text()
		err = fsutil.WriteNew(path, []byte(password+"\n"), 0o600)
	}
	if err == nil && password == "" {
		err = fmt.Errorf("%s is empty: put a password in it, or remove it to have one made", path)
	}
	return password, err
}
