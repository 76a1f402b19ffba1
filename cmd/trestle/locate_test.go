package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/internal/must"
	"trestle.example/trestle/protocol"
)

func TestTheAuditAndTheAdminGetTheSignersHeadOfEachLedger(t *testing.T) {
	heads := [2]uint64{protocol.Ashgrove: 100, protocol.Brindle: 2000}
	var signers []string
	for range 3 {
		signer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			for side, head := range heads {
				if r.URL.Path == protocol.FeedPath(protocol.Side(side).Outbound()) {
					_ = json.NewEncoder(w).Encode(protocol.Page{Head: head})
				}
			}
		}))
		t.Cleanup(signer.Close)
		signers = append(signers, signer.URL)
	}
	dir, address := t.TempDir(), "0x"+strings.Repeat("1", 40)
	deployment := fmt.Sprintf("ashgrove = {chain_id = 1, bridge = %[1]q, token = %[1]q}\nbrindle = {chain_id = 2, bridge = %[1]q, token = %[1]q}\n", address)
	flags := bridgeFlags{config: filepath.Join(dir, "client.toml")}
	must.NoError(t, os.WriteFile(filepath.Join(dir, "deployment.toml"), []byte(deployment), 0o600))
	must.NoError(t, os.WriteFile(flags.config, fmt.Appendf(nil, "deployment = 'deployment.toml'\nsigners = ['%s']\n"+
		"ashgrove.urls = ['http://127.0.0.1:1']\nbrindle.urls = ['http://127.0.0.1:1']\n", strings.Join(signers, "', '")), 0o600))

	// A reading gives up on a signer after 2 s, which a busy machine can take. It then allows any block.
	for deadline := time.Now().Add(time.Minute); ; {
		isRight := true
		for side, contract := range must.Get(new(flags).open(t.Context())) {
			for !contract.IsFarEnough(heads[side]) && time.Now().Before(deadline) {
				time.Sleep(10 * time.Millisecond)
			}
			isRight = isRight && contract.IsFarEnough(heads[side]) && !contract.IsFarEnough(heads[side]-1)
		}
		if isRight {
			return
		} else if time.Now().After(deadline) {
			t.Fatal("the first block that is far enough is not the signers' head")
		}
	}
}
