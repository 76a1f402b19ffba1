package liar

import (
	"bytes"
	"encoding/json"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/lab/adversary/thief"
	"trestle.example/trestle/protocol"
)

// garbage takes turns with every way of spoiling a reply. Each starts from the true page, so that it gets as
// far into its reader as it can.
func (f *falseFeed) garbage(w http.ResponseWriter, r *http.Request) {
	known, claims := f.await(r, false)
	page := f.page(known, claims, honestly)
	if len(page.Checkpoints) == 0 {
		page.Checkpoints = make([]protocol.SignedCheckpoint, 1)
	}
	f.tally.add("malformed_replies", 1)
	turn := int(f.turns.Add(1) % uint64(len(badPages)+len(badBodies)+len(badManners)))
	text, _ := json.Marshal(page) // A page always has a form in JSON.
	switch {
	case turn < len(badPages):
		badPages[turn](&page)
		reply(w, page)
	case turn < len(badPages)+len(badBodies):
		_, _ = w.Write(badBodies[turn-len(badPages)](text))
	default:
		badManners[turn-len(badPages)-len(badBodies)](w, r, text)
	}
}

// badPages are well-formed JSON.
var badPages = []func(*protocol.Page){
	spoilSignatures(func(s *protocol.Signature) { // It recovers to the signer, but the contracts refuse it.
		copy(s[:], thief.Mirrored(s[:]))
	}),
	spoilSignatures(func(s *protocol.Signature) { s[64] -= 27 }),
	spoilSignatures(func(s *protocol.Signature) { s[5] ^= 1 }),
	spoilSignatures(func(s *protocol.Signature) { clear(s[:]) }),
	func(p *protocol.Page) { p.Epoch, p.Height = math.MaxUint64, math.MaxUint64 },
	func(p *protocol.Page) { p.Checkpoints[0].Lanes[1].Count = math.MaxUint64 },
	func(p *protocol.Page) { p.Checkpoints = slices.Repeat(p.Checkpoints[:1], protocol.MaxPageSize+1) },
	func(p *protocol.Page) { p.LaneCheckpoints, p.Checkpoints = p.Checkpoints, p.LaneCheckpoints },
	func(p *protocol.Page) {
		p.LaneCheckpoints = append(p.LaneCheckpoints, protocol.SignedCheckpoint{Lanes: protocol.Checkpoint{{Count: math.MaxUint64}}})
	},
	func(p *protocol.Page) { p.State, p.Reason, p.Checkpoints = "\x00<script>", "\x1b[2J\n", nil },
}

func spoilSignatures(spoil func(*protocol.Signature)) func(*protocol.Page) {
	return func(page *protocol.Page) {
		for _, list := range [][]protocol.SignedCheckpoint{page.Checkpoints, page.LaneCheckpoints} {
			for i := range list {
				spoil(&list[i].Signature)
			}
		}
	}
}

var badBodies = []func(page []byte) []byte{
	func(page []byte) []byte { return page[:len(page)/2] },
	func(page []byte) []byte { return bytes.ReplaceAll(page, []byte(`"count":`), []byte(`"count":-`)) },
	func(page []byte) []byte {
		return bytes.ReplaceAll(page, []byte(`"signature":"0x`), []byte(`"signature":"0x00`))
	},
	func(page []byte) []byte { return crypto.Keccak256(page) },
	func([]byte) []byte { return nil },
	func([]byte) []byte { return []byte(`{"checkpoints":[null,{"lanes":[null,{},{},{}]}]}`) },
	func([]byte) []byte { return bytes.Repeat([]byte("["), 200_000) },
}

var badManners = []func(w http.ResponseWriter, r *http.Request, page []byte){
	func(w http.ResponseWriter, _ *http.Request, _ []byte) { w.WriteHeader(http.StatusInternalServerError) },
	func(w http.ResponseWriter, r *http.Request, _ []byte) {
		http.Redirect(w, r, r.RequestURI, http.StatusFound)
	},
	func(http.ResponseWriter, *http.Request, []byte) { panic(http.ErrAbortHandler) },
	func(w http.ResponseWriter, _ *http.Request, page []byte) { // without end
		for err := error(nil); err == nil; {
			_, err = w.Write(page)
		}
	},
	func(w http.ResponseWriter, r *http.Request, page []byte) { // a byte at a time
		for i := 0; i < len(page) && service.Sleep(r.Context(), 100*time.Millisecond); i++ {
			_, _ = w.Write(page[i : i+1])
			_ = http.NewResponseController(w).Flush()
		}
	},
}
