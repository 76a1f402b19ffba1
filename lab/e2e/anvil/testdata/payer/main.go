// Command payer sends what the command line of version 1 cannot. scripts/build-earlier builds it in that version's tree.
//
// Usage: payer OWNER.toml SPONSOR.toml RECIPIENT
//
// In each direction, the owner pays one dollar under each of the references "batch 1a", "batch 1b", "sponsored",
// "batch 2a" and "batch 2b". It then prints a signed deposit, "unsent", which it does not send.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/must"
	"trestle.example/trestle/protocol"
)

func main() {
	ctx, file := context.Background(), must.Get(client.LoadFile(os.Args[1]))
	owner, sponsor := must.Get(file.Key.Open()), must.Get(must.Get(client.LoadFile(os.Args[2])).Key.Open())
	bridge, to := must.Get(client.Open(file.Config)), common.HexToAddress(os.Args[3])
	for _, kind := range []func(common.Address, protocol.Amount, string) client.Order{client.Deposit, client.Burn} {
		order := func(reference string) client.Order { return kind(to, protocol.Unit, reference) }
		must.Get(bridge.SendBatch(ctx, owner, []client.Order{order("batch 1a"), order("batch 1b")}))
		must.Get(bridge.Submit(ctx, sponsor, must.Get(bridge.Authorize(ctx, owner, order("sponsored"), time.Hour))))
		must.Get(bridge.SendBatch(ctx, owner, []client.Order{order("batch 2a"), order("batch 2b")}))
	}
	unsent := must.Get(bridge.Authorize(ctx, owner, client.Deposit(to, protocol.Unit, "unsent"), time.Hour))
	fmt.Printf("%s\n", must.Get(json.Marshal(unsent)))
}
