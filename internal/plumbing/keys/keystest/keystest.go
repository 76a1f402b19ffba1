// Package keystest holds every kind of key to what a contract accepts.
package keystest

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/must"
)

// SignsForEthereum checks many signatures, because a token or a KMS picks either s and gives no v.
func SignsForEthereum(t *testing.T, key keys.Key) {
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
