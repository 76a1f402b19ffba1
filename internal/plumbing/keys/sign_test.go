package keys_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/must"
)

var errRefused = errors.New("refused")

// distantKey answers later digests sooner, and refuses one.
type distantKey struct {
	keys.Key
	refuses  common.Hash
	requests atomic.Int64
}

func (*distantKey) AtOnce() int { return 4 }

func (k *distantKey) Sign(digest common.Hash) ([crypto.SignatureLength]byte, error) {
	k.requests.Add(1)
	time.Sleep(time.Second / time.Duration(digest[0]))
	if digest == k.refuses {
		return [crypto.SignatureLength]byte{}, errRefused
	}
	return k.Key.Sign(digest)
}

func TestSignaturesMadeSideBySideKeepTheirOrderAndEndAtAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var digests []common.Hash
		for i := range byte(20) {
			digests = append(digests, common.Hash{i + 1})
		}
		key := &distantKey{Key: keys.InMemory(must.Get(crypto.GenerateKey())), refuses: digests[6]}
		signatures, err := keys.SignAll(key, digests)
		if !errors.Is(err, errRefused) || len(signatures) != 6 || key.requests.Load() != 8 {
			t.Fatalf("%d signatures from %d requests, and the error %v", len(signatures), key.requests.Load(), err)
		}
		for i, signature := range signatures {
			if signature != must.Get(key.Key.Sign(digests[i])) {
				t.Errorf("signature %d is of another digest", i)
			}
		}
	})
}
