package intake

import (
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

func TestASearchFindsPaymentsAndNamesTheFieldThatIsWrong(t *testing.T) {
	f := newFixture(t)
	wanted := payments.Request{Recipient: common.Address{0xab, 19: 1}, Amount: protocol.Unit, Metadata: map[string]string{"name": "Zoë & Sons = 100%"}}
	made := must.Get(f.as("payer").Create(t.Context(), "wanted", wanted))
	must.Get(f.as("payer").Create(t.Context(), "other", payments.Request{Recipient: common.Address{0xab, 19: 2}, Amount: protocol.Unit}))
	must.Get(f.as("reader").List(t.Context(), payments.Filter{})) // A list waits for what has just arrived, and a search does not.
	for _, filter := range []payments.Filter{{Recipient: wanted.Recipient}, {Metadata: wanted.Metadata["name"]}, {Sender: made.Sender, Recipient: wanted.Recipient}} {
		if found := must.Get(f.as("reader").List(t.Context(), filter)).Payments; len(found) != 1 || found[0].ID != made.ID {
			t.Errorf("%+v finds %+v", filter, found)
		}
	}
	for query, field := range map[string]string{
		"recipient=0xab": "recipient", "sender=0x" + strings.Repeat("0", 40): "sender", "transaction=0x" + strings.Repeat("0", 64): "transaction", "transaction=12": "transaction",
		"transfer=deposits/9/1": "transfer", "transfer=nowhere/deposits/0/1": "transfer", "metadata=" + strings.Repeat("a", 2_001): "metadata",
		"metadata=a&idempotency_key=wanted": "idempotency_key",
	} {
		f.wantRefusal(query, f.send("reader", "GET /v1/payments?"+query, "", ""), payments.InvalidRequest, field)
	}
}
