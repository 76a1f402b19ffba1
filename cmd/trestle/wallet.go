package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
	"github.com/spf13/cobra"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

const clientFileVariable = "TRESTLE_CLIENT"

// wallet holds the client and the output streams that the commands for users share. Results go to stdout and progress
// to stderr, so that --json always prints exactly one value.
type wallet struct {
	*client.Client
	file       client.File
	json       bool
	out, aside io.Writer
	started    time.Time
}

// walletCommand completes a command that needs a wallet.
func walletCommand(command *cobra.Command, run func(context.Context, *wallet, []string) error) *cobra.Command {
	var w wallet
	var path, route string
	var timeout time.Duration
	var least transfer.Heights
	flags := command.Flags()
	flags.StringVar(&path, "config", "", "the client's TOML `file` (default $"+clientFileVariable+", or client.toml)")
	registerRoute(flags, &route)
	flags.BoolVar(&w.json, "json", false, "print the result as JSON")
	flags.DurationVar(&timeout, "timeout", 0, "give up after this long, which does not stop a transfer (default never)")
	flags.TextVar(&least, "min-block", least, "answer as of these `blocks` or later ones, such as the min_block in a payment's --json")

	command.RunE = func(command *cobra.Command, args []string) (err error) {
		w.out, w.aside, w.started = command.OutOrStdout(), command.ErrOrStderr(), time.Now()
		if err := refuseEmptyFlags(command); err != nil {
			return err
		}
		w.file, err = client.LoadFile(cmp.Or(path, os.Getenv(clientFileVariable), "client.toml"))
		if errors.Is(err, fs.ErrNotExist) {
			err = fmt.Errorf("%w\nName a client's file with --config or $%s; docs/client.md describes it", err, clientFileVariable)
		} else if err == nil {
			w.file.Config, err = w.file.On(route)
		}
		if err != nil {
			return usageError(err)
		}
		mayReplace, _ := command.Flags().GetBool(replacePendingFlag) // Only the commands that send have the flag.
		w.file.KeepPending, w.file.Trouble = !mayReplace, w.watching(false).Trouble
		if caches, err := os.UserCacheDir(); err == nil {
			w.file.CacheDir = cmp.Or(w.file.CacheDir, filepath.Join(caches, "trestle"))
		}
		w.file.Quoted = w.warn
		if w.Client, err = client.Open(w.file.Config); err != nil {
			return usageError(err)
		}
		defer w.Close()

		ctx := command.Context()
		if timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, timeout)
			defer cancel()
		}
		if err := w.reach(ctx, least, route); err != nil {
			return err
		}
		return run(ctx, &w, args)
	}
	return command
}

// reach waits for the blocks of --min-block, on the command's route and on any other whose destination it names.
func (w *wallet) reach(ctx context.Context, heights transfer.Heights, about string) error {
	byRoute, err := leastBlocks(heights, w.file.Network, about)
	for name, least := range byRoute {
		if err == nil && (name == w.Route().Name || least[protocol.Brindle] > 0) {
			var on *client.Client
			if on, err = w.On(name); err == nil {
				err = on.Await(ctx, least)
			}
		}
	}
	return err
}

// key unlocks the key for a command that is not a payment.
func (w *wallet) key() (client.Key, error) {
	key, err := w.file.Key.Open()
	return key, w.keyError(err)
}

// address returns the key's address, for a command that only reads.
func (w *wallet) address() (common.Address, error) {
	address, err := w.file.Key.Address()
	return address, w.keyError(err)
}

func (w *wallet) keyError(err error) error {
	if err != nil && !keys.Config(w.file.Key).IsExternal() {
		return usageError(err)
	}
	return err
}

// say prints a line of progress.
func (w *wallet) say(format string, args ...any) {
	fmt.Fprintf(w.aside, "%6.1fs  %s\n", time.Since(w.started).Seconds(), fmt.Sprintf(format, args...))
}

// warn says what a sender may not expect of a payment that is about to be sent.
func (w *wallet) warn(quote client.Quote) {
	if fast := quote.Fast; fast != nil {
		w.say("a filler that pays it at once keeps %s, and the recipient gets %s", fast.Fee, fast.Received)
	}
	for _, warning := range warningsOf(quote) {
		w.say("%s", warning)
	}
}

// result prints a value as JSON, or else the text.
func (w *wallet) result(value any, text string) error {
	if w.json {
		return json.MarshalEncode(jsontext.NewEncoder(w.out, jsonv1.DefaultOptionsV1(), jsontext.WithIndent("  ")), value)
	}
	_, err := io.WriteString(w.out, text)
	return err
}

// watching returns wait options that print a line whenever the progress changes.
func (w *wallet) watching(final bool) client.WaitOptions {
	var said string
	return client.WaitOptions{
		Final:   final,
		Trouble: func(err error) { w.say("still trying: %v", err) },
		Progress: func(transfers []transfer.Transfer) {
			if line := progressLine(w.file.Deployment, labelled(w.file.Network, transfers...)); line != said {
				said = line
				w.say("%s", line)
			}
		},
	}
}
