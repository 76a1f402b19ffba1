package transfer

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

func TestAsOfNamesBothBlocksAndTheEarlierTime(t *testing.T) {
	asOf := NewAsOf(Block{12, common.Hash{0xaa}, 1_700_000_000}, Block{140, common.Hash{0xbb}, 1_700_000_009})
	zeros := strings.Repeat("0", 62)
	want := `{"ashgrove":12,"brindle":140,"ashgrove_hash":"0xaa` + zeros + `","brindle_hash":"0xbb` + zeros + `",` +
		`"ashgrove_time":"2023-11-14T22:13:20Z","brindle_time":"2023-11-14T22:13:29Z","time":"2023-11-14T22:13:20Z"}`
	if got, err := json.Marshal(asOf); err != nil || string(got) != want {
		t.Errorf("got %s, %v", got, err)
	}
	if got := asOf.Blocks(protocol.Deployment{}); got != "Ashgrove block 12 and Brindle block 140" {
		t.Errorf("got %q", got)
	}
	for least, want := range map[MinBlock]bool{{}: true, {12, 140}: true, {13, 0}: false, {0, 141}: false} {
		if asOf.Reaches(least) != want {
			t.Errorf("reaches %s: want %t", least, want)
		}
	}
}

func TestMinBlockInText(t *testing.T) {
	for text, want := range map[string]string{
		"":                                  "",
		"ashgrove:123":                      "ashgrove:123",
		"brindle:456\r\n":                   "brindle:456",
		"brindle:456, ashgrove:123":         "ashgrove:123,brindle:456",
		"ashgrove:9,ashgrove:12,ashgrove:3": "ashgrove:12",
	} {
		if got, err := ParseMinBlock(text); err != nil || got.String() != want {
			t.Errorf("%q: got %q, %v", text, got, err)
		}
	}
	for _, text := range []string{"123", "ashgrove", "ashgrove:", "ashgrove:-1", "ashgrove:0x10", "mainnet:1", "ashgrove:1,", "brindle:9223372036854775808"} {
		if got, err := ParseMinBlock(text); err == nil {
			t.Errorf("%q was taken for %q", text, got)
		}
	}
}
