package keys

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/ethereum/go-ethereum/crypto"
)

func TestASilentModuleIsGivenUpAndUsedAgainOnceItAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turn, answer := make(chan struct{}, 1), make(chan error)
		sign := func() error {
			_, err := signInTurn(turn, func() (none [crypto.SignatureLength]byte, _ error) { return none, <-answer })
			return err
		}
		first, second := sign(), sign()
		close(answer)
		if third := sign(); !errors.Is(first, errSilent) || !errors.Is(second, errSilent) || third != nil {
			t.Errorf("the calls give %v, %v and %v", first, second, third)
		}
	})
}
