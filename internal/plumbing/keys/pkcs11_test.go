//go:build cgo

package keys_test

import (
	"errors"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/miekg/pkcs11"

	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/keys/keystest"
	"trestle.example/trestle/internal/plumbing/keys/softhsm"
	"trestle.example/trestle/internal/plumbing/must"
)

// unplug has the token forget every session and login.
func unplug(t *testing.T, token keys.PKCS11) { must.NoError(t, pkcs11.New(token.Module).Finalize()) }

func TestAKeyOnATokenSignsAndOutlivesItsSessions(t *testing.T) {
	token := softhsm.NewToken(t, t.TempDir())
	key := createAndOpen(t, keys.Config{PKCS11: token})
	unplug(t, token)
	keystest.SignsForEthereum(t, key)
}

func TestTwoKeysOfOneModuleOutliveTheirSessionsTogether(t *testing.T) {
	token := softhsm.NewToken(t, t.TempDir())
	other := token
	other.Label += " too"
	both := []keys.Key{must.Get(keys.Create(keys.Config{PKCS11: token})), must.Get(keys.Create(keys.Config{PKCS11: other}))}
	for range 5 {
		unplug(t, token)
		var signers sync.WaitGroup
		for _, key := range both {
			signers.Go(func() {
				for i := range byte(10) {
					if _, err := key.Sign(common.Hash{1, i}); err != nil {
						t.Error(err)
					}
				}
			})
		}
		signers.Wait()
	}
}

func TestAWrongPINIsTriedOnce(t *testing.T) {
	token := softhsm.NewToken(t, t.TempDir())
	key, err := keys.Create(keys.Config{PKCS11: token})
	must.NoError(t, err)
	right, err := os.ReadFile(token.PINFile)
	must.NoError(t, err)
	unplug(t, token)
	// Had it asked the token a second time, the right PIN would have let it in.
	for _, pin := range []string{"not-the-pin", string(right)} {
		must.NoError(t, os.WriteFile(token.PINFile, []byte(pin), 0o600))
		if _, err := key.Sign(common.Hash{1}); !errors.Is(err, keys.ErrWrongPIN) || strings.Contains(err.Error(), pin) {
			t.Errorf("got %v", err)
		}
	}
}

func TestMistakesAboutATokenAreNamed(t *testing.T) {
	token := softhsm.NewToken(t, t.TempDir())
	for want, mistake := range map[string]func(*keys.PKCS11){
		"vendor's library":           func(c *keys.PKCS11) { c.Module = "/no/such.so" },
		`the module has ["trestle"]`: func(c *keys.PKCS11) { c.Token = "other" },
		"no such key":                func(*keys.PKCS11) {},
		"read the PIN":               func(c *keys.PKCS11) { c.PINFile += "x" },
	} {
		config := keys.Config{PKCS11: token}
		mistake(&config.PKCS11)
		if _, err := keys.Open(config); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}
