package main

import (
	"io"
	"os"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
)

func TestKeysMakesAGatewaysSponsorKey(t *testing.T) {
	folder := t.TempDir()
	const file = "[key]\nkeystore = 'treasury.json'\npassword_file = 'a'\n[sponsor_key]\nkeystore = 'sponsor.json'\npassword_file = 'b'"
	must.NoError(t, os.WriteFile(folder+"/gateway.toml", []byte(file), 0o600))
	command := keysCommand()
	command.SetOut(io.Discard)
	command.SetArgs([]string{"new", "--sponsor", "--config", folder + "/gateway.toml"})
	must.NoError(t, command.Execute())
	for name, isMade := range map[string]bool{"sponsor.json": true, "treasury.json": false} {
		if _, err := os.Stat(folder + "/" + name); (err == nil) != isMade {
			t.Errorf("%s should exist: %t; the error is %v", name, isMade, err)
		}
	}
}
