package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/pelletier/go-toml/v2"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

func TestASignerEndorsesOnlyTheTakeoverOfItsOwnBridge(t *testing.T) {
	file := func(end protocol.End) string {
		end.Token = common.Address{9}
		deployment, path := protocol.Deployment{Ashgrove: end, Brindle: end}, filepath.Join(t.TempDir(), "deployment.toml")
		deployment.Ashgrove.ChainID, deployment.Brindle.ChainID = 1, 2
		must.Do(os.WriteFile(path, must.Get(toml.Marshal(deployment)), 0o600))
		return path
	}
	old, other := file(protocol.End{Bridge: common.Address{1}}), file(protocol.End{Bridge: common.Address{2}})
	takeover := file(protocol.End{Version1: common.Address{1}, Bridge: common.Address{3}, Inbox: common.Address{4}, Custodian: common.Address{5}})
	for _, own := range []string{old, takeover} {
		if _, err := loadTakeover(takeover, own, ""); err != nil {
			t.Error(err)
		}
	}
	if _, err := loadTakeover(takeover, other, ""); err == nil || !strings.Contains(err.Error(), "does not take over") {
		t.Errorf("another bridge's signer gets %v", err)
	}
}
