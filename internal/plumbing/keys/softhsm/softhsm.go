//go:build cgo

// Package softhsm gives a test a PKCS#11 token of its own.
package softhsm

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/miekg/pkcs11"

	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/testrig/tooltest"
)

// NewToken returns the settings for a key that does not exist yet, on an empty token in dir. This process and its
// children see that token, and no other, until the test ends.
func NewToken(t *testing.T, dir string) keys.PKCS11 {
	t.Helper()
	config := keys.PKCS11{Module: tooltest.Installed(t, "libsofthsm2.so"), Token: "trestle", Label: "signer", PINFile: filepath.Join(dir, "pin")}
	pin, settings, tokens := rand.Text(), filepath.Join(dir, "softhsm2.conf"), filepath.Join(dir, "tokens")
	t.Setenv("SOFTHSM2_CONF", settings)
	if err := errors.Join(
		os.Mkdir(tokens, 0o700),
		os.WriteFile(settings, []byte("directories.tokendir = "+tokens+"\n"), 0o600),
		os.WriteFile(config.PINFile, []byte(pin+"\n"), 0o600),
	); err != nil {
		t.Fatal(err)
	}

	module := pkcs11.New(config.Module)
	if module == nil {
		t.Fatalf("cannot load %s", config.Module)
	}
	t.Cleanup(func() { _ = module.Finalize() })
	const emptySlot, officerPIN = 0, "officer"
	setup := errors.Join(module.Initialize(), module.InitToken(emptySlot, officerPIN, config.Token))
	session, err := module.OpenSession(emptySlot, pkcs11.CKF_SERIAL_SESSION|pkcs11.CKF_RW_SESSION)
	if err := errors.Join(setup, err, module.Login(session, pkcs11.CKU_SO, officerPIN), module.InitPIN(session, pin), module.Finalize()); err != nil {
		t.Fatal(err)
	}
	return config
}
