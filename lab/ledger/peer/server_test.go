package peer

import (
	"net/http/httptest"
	"testing"

	"github.com/ethereum/go-ethereum/common"
)

// With a wrong address, one validator's word would count twice, for a transaction or after a restart.
func TestValidatorAnswersOnlyToItsOwnID(t *testing.T) {
	server := httptest.NewServer(Validator{ID: "b", Position: func() (Position, error) { return Position{}, nil }}.Handler())
	defer server.Close()
	for id, answers := range map[string]bool{"b": true, "c": false} {
		if _, err := Dial(id, server.Listener.Addr().String(), common.Hash{}).Position(t.Context()); (err == nil) != answers {
			t.Errorf("asked as %s: %v", id, err)
		}
	}
}
