package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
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
			fmt.Println(transfer.Explain(bridge.Config().Deployment))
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

// A batch needs nothing stored but its orders. Running this again finds the transaction that paid them.
func ExampleClient_SendBatch() {
	bridge, key := connect()
	defer bridge.Close()
	ctx := context.Background()

	sent, err := bridge.SendBatch(ctx, key, []client.Order{
		client.Deposit(friend, 900*protocol.Unit, "march, wages"),
		client.Deposit(friend, 40*protocol.Unit, "march, expenses"),
	})
	check(err)
	transfers, err := bridge.Wait(ctx, sent.Tx, client.WaitOptions{})
	check(err)
	fmt.Println(transfers[0].Stage, transfers[1].Stage)
}

// A sponsor sends many users' orders together, and learns what became of each.
func ExampleClient_SubmitBatch() {
	bridge, user := connect()
	defer bridge.Close()
	ctx, sponsor := context.Background(), user

	var signed []client.Authorization
	for number := range uint64(2) {
		one, err := bridge.Authorize(ctx, user, client.NumberedDeposit(friend, 10*protocol.Unit, "gifts", number), time.Hour)
		check(err)
		signed = append(signed, one)
	}
	cancelled, err := bridge.Cancel(ctx, user, protocol.Deposits, client.Number("gifts", 1))
	check(err)
	fmt.Println(cancelled.Uses[0])

	for _, result := range bridge.SubmitBatch(ctx, sponsor, signed) {
		fmt.Println(result.Tx, errors.Is(result.Err, client.ErrCancelled))
	}
}
