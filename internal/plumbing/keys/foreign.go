package keys

import (
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

// probe is signed when a key outside the process is opened, to show that it signs, and as the address that it gave.
var probe = crypto.Keccak256Hash([]byte("trestle: do the two halves of this key match?"))

var errWrongCurve = errors.New("it is not on the curve secp256k1")

// addressOfPoint takes a public key as an uncompressed point.
func addressOfPoint(point []byte) (common.Address, error) {
	public, err := crypto.UnmarshalPubkey(point)
	if err != nil {
		return common.Address{}, errWrongCurve
	}
	return crypto.PubkeyToAddress(*public), nil
}

// recoverable turns a plain ECDSA signature into what Ethereum accepts: s in the lower half, and the v that leads back to the key.
// SECURITY: finding v verifies the signature, so one that is damaged or by another key is never used.
func recoverable(r, s *big.Int, digest common.Hash, signer common.Address) (signature [crypto.SignatureLength]byte, err error) {
	if crypto.ValidateSignatureValues(0, r, s, false) {
		if mirrored := new(big.Int).Sub(crypto.S256().Params().N, s); mirrored.Cmp(s) < 0 {
			s = mirrored
		}
		r.FillBytes(signature[:32])
		s.FillBytes(signature[32:64])
		for v := range byte(2) {
			signature[crypto.RecoveryIDOffset] = v
			if public, err := crypto.SigToPub(digest[:], signature[:]); err == nil && crypto.PubkeyToAddress(*public) == signer {
				return signature, nil
			}
		}
	}
	return [crypto.SignatureLength]byte{}, fmt.Errorf("the signature is not that of %s", signer)
}
