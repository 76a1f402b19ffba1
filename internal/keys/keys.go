// Package keys signs with a key from an encrypted keystore or a PKCS#11 hardware module (HSM).
package keys

import (
	"crypto/ecdsa"
	"errors"
	"fmt"
	"os"
	"strings"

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

// Config is the [key] table: a keystore, or a hardware module. A password or PIN has a file of its own, to keep it
// out of arguments and configs.
type Config struct {
	Keystore     string `toml:"keystore"` // an encrypted file in the Web3 Secret Storage format
	PasswordFile string `toml:"password_file"`
	PKCS11       PKCS11 `toml:"pkcs11,omitempty"`
}

// PKCS11 names a key in a hardware module.
type PKCS11 struct {
	Module  string `toml:"module"` // the path of the vendor's library
	Token   string `toml:"token"`  // the token's label
	Label   string `toml:"label"`  // the label of both halves of the key
	PINFile string `toml:"pin_file"`
}

var (
	// ErrExists means that Create found a key already there, and left it alone.
	ErrExists = errors.New("a key is there already, and will not be replaced")
	// ErrWrongPIN must not be retried, because the token may lock after a few wrong PINs.
	ErrWrongPIN = errors.New("the token refused this PIN; correct it, and start again")
)

func (c Config) inModule() bool { return c.PKCS11 != PKCS11{} }

// Validate reports a missing setting.
func (c Config) Validate() error {
	switch token := c.PKCS11; {
	case !c.inModule() && (c.Keystore == "" || c.PasswordFile == ""):
		return errors.New("[key] needs keystore and password_file, or else [key.pkcs11]")
	case c.inModule() && (c.Keystore != "" || c.PasswordFile != ""):
		return errors.New("[key] has both a keystore and [key.pkcs11]: keep one")
	case c.inModule() && (token.Module == "" || token.Token == "" || token.Label == "" || token.PINFile == ""):
		return errors.New("[key.pkcs11] needs module, token, label and pin_file")
	}
	return nil
}

// Files returns the paths for configfile.Resolve.
func (c *Config) Files() []*string {
	return []*string{&c.Keystore, &c.PasswordFile, &c.PKCS11.Module, &c.PKCS11.PINFile}
}

// Open unlocks the configured key.
func Open(config Config) (Key, error) {
	if config.inModule() {
		return openPKCS11(config.PKCS11, false)
	}
	return openKeystore(config)
}

// Create makes the key that the configuration describes, and a password if its file is missing.
func Create(config Config) (Key, error) {
	if config.inModule() {
		return openPKCS11(config.PKCS11, true)
	}
	return createKeystore(config)
}

// readSecret keeps a byte order mark, because a key that was made with such a file has the mark in its password.
func readSecret(path string) (string, error) {
	text, err := os.ReadFile(path)
	return strings.TrimRight(string(text), "\r\n"), err
}

// markIn returns advice to add to the error for a secret that was refused, if its file starts with a byte order mark.
func markIn(secret string) string {
	for _, mark := range []string{"\ufeff", "\xff\xfe"} {
		if strings.HasPrefix(secret, mark) {
			return "; the file starts with a byte order mark, which counts as part of the secret: save it as UTF-8 without one"
		}
	}
	return ""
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
