package monitor

import (
	"context"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/plumbing/keys"
)

// testDigest is the hash of no transaction and of no message, so its signature authorizes nothing.
var testDigest = crypto.Keccak256Hash([]byte("Trestle: can the monitor's key sign?"))

// keyTest finds out that the key cannot sign, before a pause needs it.
type keyTest struct {
	key      keys.Key
	testedAt time.Time
	err      error
}

func (k *keyTest) errand(now time.Time) errand {
	if now.Sub(k.testedAt) < inspectEvery {
		return nil
	}
	return func(context.Context) func(time.Time) {
		_, err := k.key.Sign(testDigest)
		if err != nil {
			err = fmt.Errorf("the key %s does not sign: %w", k.key.Address(), err)
		}
		return func(now time.Time) { k.testedAt, k.err = now, err }
	}
}
