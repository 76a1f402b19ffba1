package sending

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

func TestAnOrderThatIsAcceptedKeepsItsReferenceWhenStored(t *testing.T) {
	for reference, valid := range map[string]bool{"M\xfcller 1041": false, "\xed\xa0\x80": false, "Müller 1041": true, "\x00\u2028<\ufffd": true} {
		order := Deposit(common.Address{7}, protocol.Unit, reference)
		var stored Order
		must.NoError(t, json.Unmarshal(must.Get(json.Marshal(order)), &stored))
		err := order.validate(protocol.Deployment{})
		if valid && (err != nil || stored != order) || !valid && !errors.Is(err, reading.ErrRefused) {
			t.Errorf("%q gives %v, and is stored as %q", reference, err, stored.Reference)
		}
	}
}
