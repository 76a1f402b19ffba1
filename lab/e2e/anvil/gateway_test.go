//go:build anvil

package anvil

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/intake"
	"trestle.example/trestle/protocol"
)

// payThroughAGateway runs one whose treasury is Alice's account.
func (w *world) payThroughAGateway() *payments.Client {
	alice, secret, payee := w.parties["alice"], apiKey("company"), common.Address{0x6a, 0x7e}
	p := &party{world: w, name: "gateway", command: "gateway", program: alice.program, public: w.newAddress(), ops: w.newAddress()}
	p.keyTable = fmt.Sprintf("[key]\nkeystore = %q\npassword_file = %q\n[[api_key]]\nname = 'app'\nsha256 = %q\nscopes = ['pay', 'sponsor', 'read']\n",
		alice.path("key.json"), alice.path("password"), intake.HashSecret(secret))
	w.parties[p.name] = p
	p.write("deployment.toml", w.read(alice.path("deployment.toml")))
	p.write("config.toml", "float = '100'\n"+p.config())
	w.launch(p.name)

	gateway, err := payments.Open(payments.Config{URLs: []string{"https://" + p.public}, APIKey: secret, HTTP: w.https})
	w.must(err)
	w.settle(gateway,
		payments.Request{Recipient: payee, Amount: 4 * protocol.Unit, Speed: payments.Standard},
		payments.Request{Recipient: payee, Amount: 4 * protocol.Unit, Speed: payments.Instant})
	w.brindle.awaitBalance(payee, 8)
	return gateway
}

// settle makes payments through a gateway, and waits until all have succeeded.
func (w *world) settle(gateway *payments.Client, requests ...payments.Request) {
	w.t.Helper()
	ctx, cancel := context.WithTimeout(w.t.Context(), 3*time.Minute)
	defer cancel()
	var ids []string
	for _, request := range requests {
		payment, err := gateway.Create(ctx, rand.Text(), request)
		w.must(err)
		ids = append(ids, payment.ID)
	}
	for _, id := range ids {
		if payment, err := gateway.Wait(ctx, id); err != nil || payment.Status != payments.Succeeded {
			w.t.Fatalf("the payment is %+v: %v", payment, err)
		}
	}
}
