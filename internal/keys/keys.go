// Package keys hides where a private key lives from the code that signs with it.
package keys

import (
	"crypto/ecdsa"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"strings"

	"github.com/ethereum/go-ethereum/accounts/keystore"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
)

// Key signs with one secp256k1 key.
type Key interface {
	Address() common.Address
	// Sign returns r, s and v, with s in the lower half and v 0 or 1.
	Sign(digest common.Hash) ([crypto.SignatureLength]byte, error)
}

// Config is the [key] table. The password has a file of its own, to keep it out of arguments and configs.
type Config struct {
	Keystore     string `toml:"keystore"` // an encrypted file in the Web3 Secret Storage format
	PasswordFile string `toml:"password_file"`
}

// Validate reports a missing setting.
func (c Config) Validate() error {
	if c.Keystore == "" || c.PasswordFile == "" {
		return errors.New("[key] needs keystore and password_file")
	}
	return nil
}

// Open decrypts the configured key.
func Open(config Config) (Key, error) {
	encrypted, err := os.ReadFile(config.Keystore)
	if err != nil {
		return nil, fmt.Errorf("read the keystore: %w", err)
	}
	password, err := os.ReadFile(config.PasswordFile)
	if err != nil {
		return nil, fmt.Errorf("read the keystore's password: %w", err)
	}
	// Standard scrypt takes 256 MB, more than a service needs for the rest of its life.
	defer debug.FreeOSMemory()
	key, err := keystore.DecryptKey(encrypted, strings.TrimRight(string(password), "\r\n"))
	if err != nil {
		return nil, fmt.Errorf("unlock %s with the password in %s: %w", config.Keystore, config.PasswordFile, err)
	}
	return InMemory(key.PrivateKey), nil
}

// InMemory wraps a key that the process holds.
func InMemory(private *ecdsa.PrivateKey) Key {
	return memoryKey{private, crypto.PubkeyToAddress(private.PublicKey)}
}

type memoryKey struct {
	private *ecdsa.PrivateKey
	address common.Address
}

func (k memoryKey) Address() common.Address { return k.address }

func (k memoryKey) Sign(digest common.Hash) (signature [crypto.SignatureLength]byte, err error) {
	raw, err := crypto.Sign(digest[:], k.private)
	copy(signature[:], raw)
	return signature, err
}

// SignTx signs a transaction for the chain that it names.
func SignTx(key Key, unsigned *types.DynamicFeeTx) (*types.Transaction, error) {
	signer, tx := types.LatestSignerForChainID(unsigned.ChainID), types.NewTx(unsigned)
	signature, err := key.Sign(signer.Hash(tx))
	if err != nil {
		return nil, fmt.Errorf("sign a transaction: %w", err)
	}
	return tx.WithSignature(signer, signature[:])
}
