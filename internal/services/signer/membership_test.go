package signer

import (
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

func TestASignerOutsideTheSetIsNotReady(t *testing.T) {
	w := worldWithOneSigned(t)
	rotateTo := func(signer common.Address) {
		w.destination.Status.Signers = []common.Address{signer}
		w.destination.Mine()
	}

	rotateTo(common.Address{1})
	w.deposit()
	w.expect(protocol.Abstaining, 1, 2) // It signs all the same, so that a rotation strands nothing.
	if err := w.attester.Feed().Err(); !errors.Is(err, errNotASigner) {
		t.Fatalf("its readiness is %v", err)
	}

	rotateTo(testKey.Address())
	w.expect(protocol.Signing, 1, 2)
	if err := w.attester.Feed().Err(); err != nil {
		t.Fatalf("once it is rotated in, its readiness is %v", err)
	}
}
