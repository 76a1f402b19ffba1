package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func TestFastAndOnwardTransfersAreFollowedAcrossRoutes(t *testing.T) {
	s := networktest.Quick()
	s.Ashgrove.Confirmations, s.Fillers = []uint64{6, 7, 8}, scenario.Fillers{Count: 1, Inventory: 1_000}
	s.Destinations = []scenario.Destination{{Name: "cedar", ChainSettings: s.Brindle}}
	w := start(t, network.Options{Scenario: s, Shape: network.Shape{Validators: 1, Signers: 3, Coordinators: 1, APIs: 1}})
	url, payee := w.net.WithRole(network.API)[0].URL(), common.Address{7}
	api, config := "--api="+url, filepath.Join(w.net.Dir, "both.toml")
	w.must(os.WriteFile(config, fmt.Appendf(nil, "deployment = %q\nsigners = ['%s']\nashgrove.urls = [%q]\nbrindle.urls = [%q]\nroute.cedar.urls = [%q]\nkey = {keystore = %q, password_file = %q}",
		w.net.NetworkFile(), strings.Join(network.URLs(w.net.WithRole(network.Signer)), "','"), w.url(protocol.Ashgrove), w.url(protocol.Brindle),
		w.net.On(1).Validators(protocol.Brindle)[0].URL(), w.net.Keystore(network.WalletKey(1)), w.net.PasswordFile()), 0o600))
	trestle := func(args ...string) *networktest.Running { return w.trestle(append(args, "--config", config)...) }
	send := func(args ...string) (sent transfer.Transfer) {
		command := trestle(append(args, "--wait", "--json")...)
		command.Expect(0)
		w.must(json.Unmarshal(command.Out.Bytes(), &sent))
		return sent
	}
	awaitStage := func(tx common.Hash, stage transfer.Stage) {
		t.Helper()
		networktest.Eventually(t, func() error {
			if page, status := getPage(w.ctx, url+"/v1/transactions/"+tx.Hex()); len(page.Transfers) != 1 || page.Transfers[0].Stage != stage || !page.Transfers[0].Final {
				return fmt.Errorf("%d %+v", status, page)
			}
			return nil
		})
	}

	fast := send("deposit", "100", "--fast", "--spendable", "--to", "cedar:"+payee.Hex())
	if !fast.Spendable() || fast.Ended() || fast.ID.Route != "cedar" {
		t.Fatalf("the wait did not end at the fill: %+v", fast)
	}
	send("deposit", "30")
	trestle("status", fast.Source.Hash.Hex(), "--final").Expect(0, "repaid", "99.95")
	trestle("status", fast.Fill.Tx.Hash.Hex(), "--route", "cedar").Expect(1, "ask by its deposit")
	onward := send("burn", "20", "--to", "cedar:"+payee.Hex())
	trestle("status", onward.ID.String(), "--final").Expect(0, "arrived", "cedar/deposits/0/")
	awaitStage(fast.Fill.Tx.Hash, transfer.Repaid)
	awaitStage(onward.Source.Hash, transfer.Arrived)
	if page, _ := getPage(w.ctx, url+"/v1/transactions/"+onward.Source.Hash.Hex()); len(page.Transfers) != 1 || !strings.HasSuffix(page.Transfers[0].Explanation, " on Cedar.") {
		t.Errorf("the explanation lacks the last ledger's label: %+v", page)
	}
	w.trestle("transfers", api, "--route", "cedar", "--recipient", payee.Hex()).Expect(0, "2 listed", "repaid", "minted")
	trestle("statement", payee.Hex(), api, "--route", "cedar", "--from=2020-01-01", "--to=2200-01-01", "--check").Expect(0, "99.95", "equal the token's Transfer events")
	trestle("statement", w.alice.Address().Hex(), api, "--from=2020-01-01", "--to=2200-01-01", "--check").Expect(0, "equal the token's Transfer events")

	// The replica starts again while the first route's ledger hangs.
	thaw := w.net.Process(w.net.Validators(protocol.Brindle)[0].Name).Freeze()
	defer func() { w.must(thaw()) }()
	w.must(w.net.Process("api-1").Kill()())
	awaitStage(fast.Source.Hash, transfer.Repaid)
	trestle("status", fast.Source.Hash.Hex(), "--timeout=8s").Expect(0, "repaid")
	awaitStage(send("deposit", "5", "--to", "cedar").Source.Hash, transfer.Minted)
	response, err := get(w.ctx, url+"/v1/transfers")
	w.must(err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("the dead route answers %s", response.Status)
	}
}
