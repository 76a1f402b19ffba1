package main

import (
	"fmt"
	"io"
	"testing"

	"github.com/spf13/cobra"
)

func TestACommandWhoseOutputIsLostFails(t *testing.T) {
	root := &cobra.Command{Run: func(command *cobra.Command, _ []string) { fmt.Fprintln(command.OutOrStdout(), "a signature") }}
	reader, writer := io.Pipe()
	_ = reader.Close()
	root.SetOut(writer)
	root.SetArgs([]string{})
	if err := execute(t.Context(), root); err == nil || exitCode(err) != 1 {
		t.Errorf("it gives %v", err)
	}
}
