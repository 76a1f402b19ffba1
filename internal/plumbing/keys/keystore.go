package keys

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime/debug"

	"github.com/ethereum/go-ethereum/accounts/keystore"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/google/uuid"

	"trestle.example/trestle/internal/plumbing/fsutil"
)

func openKeystore(config Config) (Key, error) {
	encrypted, err := fsutil.ReadText(config.Keystore)
	if err != nil {
		return nil, fmt.Errorf("read the keystore: %w", err)
	}
	password, err := readSecret(config.PasswordFile)
	if err != nil {
		return nil, fmt.Errorf("read the keystore's password: %w", err)
	}
	// Standard scrypt takes 256 MB, more than a service needs for the rest of its life.
	defer debug.FreeOSMemory()
	key, err := decrypt(encrypted, password)
	if err != nil {
		return nil, fmt.Errorf("unlock %s with the password in %s: %w%s", config.Keystore, config.PasswordFile, err, markIn(password))
	}
	if stated, has := addressIn(encrypted); has && stated != key.Address {
		return nil, fmt.Errorf("%s names the address %s, which is not its key's, %s; restore the file, or correct its address", config.Keystore, stated, key.Address)
	}
	return InMemory(key.PrivateKey), nil
}

// decrypt guards go-ethereum's function, which panics if a parameter is missing or of the wrong type or length.
func decrypt(encrypted []byte, password string) (_ *keystore.Key, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the keystore is damaged: %v", cause)
		}
	}()
	return keystore.DecryptKey(encrypted, password)
}

func addressIn(text []byte) (_ common.Address, has bool) {
	var stated struct{ Address string }
	has = json.Unmarshal(text, &stated) == nil && common.IsHexAddress(stated.Address)
	return common.HexToAddress(stated.Address), has
}

// AddressOf returns the address of the configured key. It takes a keystore's word for that, which saves the second that
// unlocking takes. Nothing authenticates that word, so use it only to read, and never as the recipient of money.
func AddressOf(config Config) (common.Address, error) {
	if text, err := fsutil.ReadText(config.Keystore); err == nil {
		if stated, has := addressIn(text); has {
			return stated, nil
		}
	}
	key, err := Open(config)
	if err != nil {
		return common.Address{}, err
	}
	return key.Address(), nil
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
