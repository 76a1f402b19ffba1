// Package test drives the web app, as trestle api serves it, in a real browser.
package test

import (
	"cmp"
	"os"
	"os/exec"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/wallet"
)

func TestInABrowser(t *testing.T) {
	chromium, err := exec.LookPath(cmp.Or(os.Getenv("CHROMIUM"), "chromium"))
	if err != nil {
		t.Fatalf("%v: install Chromium (apt-get install chromium), or set CHROMIUM to its path or Chrome's", err)
	}
	s, shape := networktest.Quick(), network.Light
	s.Ashgrove.Confirmations = []uint64{2, 15, 15} // so that the one large deposit can be seen confirming
	shape.APIs = 1
	n := networktest.Start(t, network.Options{Scenario: s, Shape: shape})

	app, err := wallet.Serve(t.Context(), n.Plan, network.WalletKey(1), 0)
	if err != nil {
		t.Fatal(err)
	}
	admin, err := n.Key(network.AdminKey)
	if err != nil {
		t.Fatal(err)
	}

	session := networktest.TypeScript(t, "web/test/app.test.ts")
	session.Stdout = t.Output()
	session.Env = append(session.Env,
		"NETWORK="+n.ManifestFile(), "APP="+app, "CHROMIUM="+chromium, "ADMIN_KEY="+hexutil.Encode(crypto.FromECDSA(admin)))
	if err := session.Run(); err != nil {
		t.Fatal(err)
	}
}
