package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/protocol"
)

var friend = common.HexToAddress("0x1111111111111111111111111111111111111111")

// connect opens the network that `make demo` describes in $TRESTLE_CLIENT.
func connect() (*client.Client, client.Key) {
	file, err := client.LoadFile(os.Getenv("TRESTLE_CLIENT"))
	check(err)
	key, err := file.Key.Open()
	check(err)
	bridge, err := client.Open(file.Config)
	check(err)
	return bridge, key
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// Whatever goes wrong, asking again with the same order is safe.
func ExampleClient_Pay() {
	bridge, key := connect()
	defer bridge.Close()

	order := client.Deposit(friend, 25*protocol.Unit, "invoice 1041")
	for {
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Minute)
		transfer, err := bridge.Pay(ctx, key, order, client.WaitOptions{Final: true})
		cancel()
		switch {
		case err == nil:
			fmt.Println(transfer.Explain())
			return
		case errors.Is(err, client.ErrRefused):
			log.Fatal(err)
		}
		time.Sleep(time.Second)
	}
}

// The sender signs, and somebody else pays for the gas.
func ExampleClient_Authorize() {
	bridge, sender := connect()
	defer bridge.Close()
	ctx, sponsor := context.Background(), sender

	signed, err := bridge.Authorize(ctx, sender, client.Deposit(friend, 5*protocol.Unit, "invoice 1042"), time.Hour)
	check(err)
	sent, err := bridge.Submit(ctx, sponsor, signed)
	check(err)
	transfers, err := bridge.Wait(ctx, sent.Tx, client.WaitOptions{})
	check(err)
	fmt.Println(transfers[0].Stage)
}

// A batch is stored before it is sent, so that a restart sends that same batch and not a second one.
func ExampleClient_SendBatch() {
	bridge, key := connect()
	defer bridge.Close()
	ctx, path := context.Background(), filepath.Join(os.TempDir(), "payroll-march.json")

	var batch client.Batch
	stored, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		batch, err = bridge.NewBatch(ctx, key, []client.Order{
			client.Deposit(friend, 900*protocol.Unit, "march, wages"),
			client.Deposit(friend, 40*protocol.Unit, "march, expenses"),
		})
		check(err)
		stored, err = json.Marshal(batch)
		check(err)
		err = os.WriteFile(path, stored, 0o600) // A real service commits it to its database.
	}
	check(err)
	check(json.Unmarshal(stored, &batch))

	sent, err := bridge.SendBatch(ctx, key, batch)
	check(err)
	transfers, err := bridge.Wait(ctx, sent.Tx, client.WaitOptions{})
	check(err)
	fmt.Println(transfers[0].Stage, transfers[1].Stage)
}

func ExampleTransfer_Explain() {
	transfer := client.Transfer{
		Direction: protocol.Deposits, Stage: client.Signing, Reason: client.ForQuorum,
		Signatures: client.Progress{Have: 2, Need: 3},
	}
	fmt.Println(transfer.Explain())
	// Output: It is final on Ashgrove, and has 2 of 3 signatures.
}
