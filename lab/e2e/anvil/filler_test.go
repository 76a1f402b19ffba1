//go:build anvil

package anvil

import (
	"math/big"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/protocol"
)

// filled is what fill adds to the supply.
const filled = 300

// fill has a filler with the default policy pay a deposit that cannot become final meanwhile.
func (w *world) fill() {
	alice, payee := w.parties["alice"], common.Address{0xf1, 0x11}
	p := &party{world: w, name: "filler", command: "filler", program: alice.program, public: w.newAddress(), ops: w.newAddress(), keyTable: alice.keyTable}
	w.parties[p.name] = p
	p.write("deployment.toml", w.read(alice.path("deployment.toml")))
	p.write("config.toml", p.config())
	address, err := p.try("keys", "new")
	w.must(err)
	p.account = common.HexToAddress(strings.TrimSpace(address))
	w.brindle.fund(p.account)
	p.expect(1, "no tokens to fill with", "doctor", "filler")
	alice.expect(0, "minted", "deposit", "200", "--to", p.account.Hex(), "--wait")
	w.launch(p.name)

	release := w.ashgrove.hold()
	batch := bindings.Batch{Groups: []bindings.Group{{FirstRef: protocol.Series{1}.Ref(0), Payments: protocol.AppendPayment(nil, payee, 100*protocol.Unit)}}}
	offer := bindings.Offer{FeeBps: protocol.MaxFillFeeBps, FillBy: big.NewInt(1<<40 - 1)}
	w.ashgrove.transact(&w.ashgrove.Bridge, vault.PackDepositFast(uint32(protocol.MaxLifetime.Seconds()), offer, batch))
	w.brindle.awaitBalance(payee, 95)
	release()
	w.brindle.awaitBalance(p.account, 205)
	w.awaitMetric(p.name, `trestle_filler_fees_dollars_total{ledger="brindle",route="brindle"} 5`)
}
