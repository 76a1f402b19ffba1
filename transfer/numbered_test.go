package transfer

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

func TestNumberedReferencesMatchTheVectors(t *testing.T) {
	var vectors struct {
		Valid []struct {
			Numbered
			Ref common.Hash `json:"ref"`
		} `json:"valid"`
		Invalid []Numbered `json:"invalid"`
	}
	text, err := os.ReadFile("testdata/numbered.json")
	if err != nil || json.Unmarshal(text, &vectors) != nil || len(vectors.Valid) == 0 {
		t.Fatalf("no vectors: %v", err)
	}
	for _, v := range vectors.Valid {
		if ref, err := v.Numbered.Ref(); err != nil || ref != v.Ref || NumberedOf(ref) != v.Numbered {
			t.Errorf("%s is %s, which reads as %s: %v", v.Numbered, ref, NumberedOf(ref), err)
		}
	}
	for _, n := range vectors.Invalid {
		if _, err := n.Ref(); err == nil {
			t.Errorf("%s was accepted", n)
		}
	}
	if n := NumberedOf(crypto.Keccak256Hash([]byte("17"))); n != (Numbered{}) {
		t.Errorf("a text reads as %s", n)
	}
}
