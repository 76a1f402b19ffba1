package deploy

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"trestle.example/trestle/internal/chain/ethrpc"
)

// chainOf serves a block for each letter: e is empty, t has a transaction, T has one after a minute's silence, and ? cannot be read.
// On an OP Stack chain, o has only the chain's own transaction, and O has another.
func chainOf(t *testing.T, letters string) Contract {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request struct {
			ID     json.RawMessage
			Method string
			Params [1]hexutil.Uint64
		}
		_ = json.NewDecoder(r.Body).Decode(&request)
		reply, number := map[string]any{"jsonrpc": "2.0", "id": request.ID}, int(request.Params[0])
		block := wireBlock{Timestamp: hexutil.Uint64(1_000 + number + 60*strings.Count(letters[:number+1], "T"))}
		if letters[number] != 'e' {
			block.Transactions = []common.Hash{{1}}
		}
		if own := strings.IndexByte("oO", letters[number]); own >= 0 {
			block.Miner, block.Transactions = opFeeVault, make([]common.Hash, 1+own)
		}
		switch {
		case request.Method == "eth_chainId":
			reply["result"] = "0x2"
		case request.Method == "eth_syncing":
			reply["result"] = false
		case letters[number] == '?':
			reply["error"] = map[string]any{"code": -32000, "message": "try again"}
		default:
			reply["result"] = block
		}
		_ = json.NewEncoder(w).Encode(reply)
	}))
	t.Cleanup(node.Close)
	nodes := ethrpc.Dial(2, node.URL)
	t.Cleanup(nodes.Close)
	return Contract{nodes: ethrpc.NewQuorum(nodes)}
}

func TestOnlyASteadyChainIsSaidToMakeEmptyBlocks(t *testing.T) {
	busy := strings.Repeat("t", 40)
	for name, c := range map[string]struct {
		letters     string
		want, fails bool
	}{
		"quiet":                           {letters: strings.Repeat("e", 40) + "t", want: true},
		"mostly busy":                     {letters: busy + "eettt", want: true},
		"a quiet OP chain":                {letters: strings.Repeat("o", 40) + "O", want: true},
		"a busy OP chain":                 {letters: strings.Repeat("O", 40)},
		"busy":                            {letters: busy},
		"one empty block":                 {letters: busy + "et"},
		"an empty block after each other": {letters: strings.Repeat("et", 20)},
		"empty blocks, and then idle":     {letters: strings.Repeat("e", 40) + "T"},
		"idle, and then empty blocks":     {letters: busy + "Teet"},
		"too young to tell":               {letters: "eeet"},
		"a read fails":                    {letters: busy + "??t", fails: true},
	} {
		got, err := chainOf(t, c.letters).makesEmptyBlocks(t.Context(), uint64(len(c.letters)-1))
		if got != c.want || (err != nil) != c.fails {
			t.Errorf("%s: got %t, %v", name, got, err)
		}
	}
}
