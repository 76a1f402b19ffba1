package reference

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// commands renders an index of a program's commands, and then the help of each.
func commands(root *cobra.Command) (string, error) {
	var rows [][]string
	for _, command := range root.Commands() {
		rows = append(rows, []string{link(command), command.Short})
	}
	index, err := table([]string{"Command", "What it does"}, rows)
	if err != nil {
		return "", err
	}
	parts, err := subcommands(root, "##", map[string]*cobra.Command{})
	return strings.Join(append([]string{index}, parts...), "\n\n"), err
}

// subcommands renders all commands below one. firstWith has the first command that listed each set of flags.
func subcommands(parent *cobra.Command, heading string, firstWith map[string]*cobra.Command) (parts []string, err error) {
	for _, command := range parent.Commands() {
		parts = append(parts, heading+" "+command.CommandPath())
		if command.Runnable() {
			parts = append(parts, quoted(parent.CommandPath()+" "+command.Use))
		}
		if !strings.HasPrefix(command.Long, command.Short) {
			parts = append(parts, sentence(command.Short))
		}
		if command.Long != "" {
			parts = append(parts, examples.ReplaceAllStringFunc(command.Long, fenced))
		}
		if command.Example != "" {
			parts = append(parts, fenced(command.Example))
		}
		if rows := flagRows(command.LocalFlags()); len(rows) > 0 {
			flags, err := table([]string{"Flag", "Default", "Meaning"}, rows)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", command.CommandPath(), err)
			}
			if first := firstWith[flags]; first != nil && len(rows) > 2 {
				flags = "It has the flags of " + link(first) + "."
			} else {
				firstWith[flags] = command
			}
			parts = append(parts, flags)
		}
		below, err := subcommands(command, "###", firstWith)
		if err != nil {
			return nil, err
		}
		parts = append(parts, below...)
	}
	return parts, nil
}

// examples matches the indented lines of a help text.
var examples = regexp.MustCompile(`(?m)^  .*(\n  .*)*`)

func fenced(indented string) string {
	return "```sh" + strings.ReplaceAll("\n"+indented, "\n  ", "\n") + "\n```"
}

func flagRows(flags *pflag.FlagSet) (rows [][]string) {
	flags.VisitAll(func(flag *pflag.Flag) {
		argument, usage := pflag.UnquoteUsage(flag)
		standard := flag.DefValue
		if slices.Contains([]string{"false", "0", "0s", "[]"}, standard) {
			standard = ""
		}
		if !flag.Hidden {
			rows = append(rows, []string{quoted(strings.TrimSpace("--" + flag.Name + " " + argument)), quoted(standard), sentence(usage)})
		}
	})
	return rows
}

func link(command *cobra.Command) string {
	return fmt.Sprintf("[`%s`](#%s)", command.CommandPath(), strings.ReplaceAll(command.CommandPath(), " ", "-"))
}
