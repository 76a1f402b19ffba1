// Package keys signs with a key from an encrypted keystore, a PKCS#11 hardware module (HSM) or a cloud's KMS.
package keys

import (
	"cmp"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/plumbing/fsutil"
)

// Key signs with one secp256k1 key.
type Key interface {
	Address() common.Address
	// Sign returns r, s and v, with s in the lower half and v 0 or 1.
	Sign(digest common.Hash) ([crypto.SignatureLength]byte, error)
}

// Config is the [key] table: a keystore, a hardware module or a KMS. A secret has a file or a variable of its own, to keep it
// out of arguments and configs.
type Config struct {
	// Keystore is an encrypted key file, in the Web3 Secret Storage format.
	Keystore string `toml:"keystore"`
	// PasswordFile is the file that holds the keystore's password.
	PasswordFile string `toml:"password_file"`
	PKCS11       PKCS11 `toml:"pkcs11,omitempty"`
	// AWSKMS is a key in AWS KMS.
	AWSKMS KMS `toml:"aws_kms,omitempty"`
	// GoogleKMS is a key in Google Cloud KMS.
	GoogleKMS KMS `toml:"google_kms,omitempty"`
}

// PKCS11 names a key in a hardware module.
type PKCS11 struct {
	// Module is the path of the library of a hardware module's vendor.
	Module string `toml:"module"`
	// Token is the token's label.
	Token string `toml:"token"`
	// Label is the label of both halves of the key.
	Label string `toml:"label"`
	// PINFile is the file that holds the PIN.
	PINFile string `toml:"pin_file"`
}

var (
	// ErrExists means that Create found a key already there, and left it alone.
	ErrExists = errors.New("a key is there already, and will not be replaced")
	// ErrWrongPIN must not be retried, because the token may lock after a few wrong PINs.
	ErrWrongPIN = errors.New("the token refused this PIN; correct it, and start again")

	errNoKey   = errors.New("[key] needs keystore and password_file, or else [key.pkcs11], [key.aws_kms] or [key.google_kms]")
	errNoToken = errors.New("[key.pkcs11] needs module, token, label and pin_file")
)

// place is somewhere that a key can be kept.
type place struct {
	name         string
	named        bool // The configuration has some of its settings.
	validate     func() error
	open, create func() (Key, error)
}

// place returns the one place that the configuration names.
func (c Config) place() (place, error) {
	places := slices.DeleteFunc([]place{
		{
			name: "a keystore", named: c.Keystore != "" || c.PasswordFile != "",
			validate: func() error { return require(errNoKey, c.Keystore, c.PasswordFile) },
			open:     func() (Key, error) { return openKeystore(c) },
			create:   func() (Key, error) { return createKeystore(c) },
		},
		{
			name: "[key.pkcs11]", named: c.PKCS11 != PKCS11{},
			validate: func() error {
				return require(errNoToken, c.PKCS11.Module, c.PKCS11.Token, c.PKCS11.Label, c.PKCS11.PINFile)
			},
			open:   func() (Key, error) { return openPKCS11(c.PKCS11, false) },
			create: func() (Key, error) { return openPKCS11(c.PKCS11, true) },
		},
		AWS.place(c.AWSKMS),
		Google.place(c.GoogleKMS),
	}, func(p place) bool { return !p.named })
	switch len(places) {
	case 0:
		return place{}, errNoKey
	case 1:
		return places[0], places[0].validate()
	}
	return place{}, fmt.Errorf("[key] has both %s and %s: keep one", places[0].name, places[1].name)
}

func require(missing error, settings ...string) error {
	if slices.Contains(settings, "") {
		return missing
	}
	return nil
}

// Validate reports a missing or malformed setting.
func (c Config) Validate() error {
	_, err := c.place()
	return err
}

// IsExternal reports whether the key is in a hardware module or a KMS, which may be out of reach only for a while.
func (c Config) IsExternal() bool {
	return c != Config{Keystore: c.Keystore, PasswordFile: c.PasswordFile}
}

// SecretFile returns the path of the password, PIN or credentials, if the key has such a file.
func (c Config) SecretFile() string {
	return cmp.Or(c.PasswordFile, c.PKCS11.PINFile, c.AWSKMS.CredentialsFile, c.GoogleKMS.CredentialsFile)
}

// Files returns the paths for configfile.Resolve.
func (c *Config) Files() []*string {
	return []*string{&c.Keystore, &c.PasswordFile, &c.PKCS11.Module, &c.PKCS11.PINFile, &c.AWSKMS.CredentialsFile, &c.GoogleKMS.CredentialsFile}
}

// Open unlocks the configured key.
func Open(config Config) (Key, error) {
	place, err := config.place()
	if err != nil {
		return nil, err
	}
	return place.open()
}

// Create makes the key that the configuration describes, and a password if its file is missing. It makes none in a KMS.
func Create(config Config) (Key, error) {
	place, err := config.place()
	if err != nil {
		return nil, err
	}
	return place.create()
}

// readSecret keeps a byte order mark, because a key that was made with such a file has the mark in its password.
func readSecret(source string) (string, error) {
	text, err := fsutil.ReadSecret(source)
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
