package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/tools/payroll"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// maxListed bounds what a mistyped range can ask of the nodes.
const maxListed = 1_000_000

var errNotCancelled = errors.New("not everything was cancelled")

func referencesCommand() *cobra.Command {
	var listed referenceFlags
	command := walletCommand(&cobra.Command{
		Use:   "references deposit|burn [ADDRESS]",
		Short: "Say which of a sender's references are unused, paid, filled, cancelled or expired",
		Example: `  trestle references deposit --ref invoice-1 --ref invoice-2
  trestle references burn --series payroll --number 1-500`,
		Args: cobra.RangeArgs(1, 2),
	}, func(ctx context.Context, w *wallet, args []string) error {
		direction, references, err := listed.parse(args[0])
		if err != nil {
			return usageError(err)
		}
		sender, err := w.whose(args[1:])
		if err != nil {
			return err
		}
		found, err := w.LookUp(ctx, direction, sender, references...)
		if err != nil {
			return err
		}
		return w.result(found, describeUses(w.file.Deployment, found))
	})
	listed.register(command)
	return command
}

func cancelCommand() *cobra.Command {
	var listed referenceFlags
	command := walletCommand(&cobra.Command{
		Use:   "cancel deposit|burn",
		Short: "Use up references, so that their payments can never be made",
		Long: `Uses up references, so that no transaction or signed order can ever pay them, and waits until that is final.
A payment may get there first. The exit code is 0 only if every reference is cancelled, and 3 if any is paid or expired,
or is a row of a payroll that another account pays.`,
		Example: "  trestle cancel deposit --ref invoice-1",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, w *wallet, args []string) error {
		direction, references, err := listed.parse(args[0])
		if err != nil {
			return usageError(err)
		}
		key, err := w.key()
		if err != nil {
			return err
		}
		w.say("cancelling for %s, and waiting until that is final on %s", key.Address(), w.file.Deployment.Name(direction.Source()))
		found, err := cancelInParts(references, func(part []client.Reference) (client.Uses, error) { return w.Cancel(ctx, key, direction, part...) })
		if err != nil {
			return err
		}
		return w.concludeCancel(payroll.PayerOn(w.Route(), key.Address(), direction), found, listed.files)
	})
	listed.register(command)
	return withReplacePending(command)
}

// cancelInParts cancels any number of references. Another route's are used up too, so their error waits until all are.
func cancelInParts(references []client.Reference, cancel func([]client.Reference) (client.Uses, error)) (found client.Uses, misplaced error) {
	done := 0
	for part := range slices.Chunk(references, client.MaxCancel) {
		switch more, err := cancel(part); {
		case err == nil:
			found = client.Uses{Uses: append(found.Uses, more.Uses...), AsOf: more.AsOf}
		case errors.Is(err, client.ErrOtherRoute):
			misplaced = cmp.Or(misplaced, err)
		case done > 0: // It must not pass for a refusal, which sends nothing.
			return found, fmt.Errorf("the first %d references are used up, and for the next: %s", done, err.Error())
		default:
			return found, err
		}
		done += len(part)
	}
	return found, misplaced
}

// concludeCancel reports a cancellation. It binds one account in one direction, so a payroll's row that has another payer is not stopped.
func (w *wallet) concludeCancel(payer payroll.Payer, found client.Uses, lists []string) error {
	folders := []string{w.archive(), "."}
	for _, path := range lists {
		folders = append(folders, filepath.Dir(path))
	}
	var texts []string
	var verdict error
	for _, use := range found.Uses {
		if use.State != client.Cancelled {
			verdict = cmp.Or(verdict, fmt.Errorf("%w: %s", errNotCancelled, use))
		} else if use.Text != "" {
			texts = append(texts, use.Text)
		}
	}
	others, err := payroll.OtherPayers(texts, payer, folders...)
	if err != nil {
		w.say("not all results of payrolls can be read, and they may show another payer: %v", err)
	}
	var report strings.Builder
	fmt.Fprintf(&report, "%sThat binds only %s, and no gateway or other account.\n", describeUses(w.file.Deployment, found), payer)
	for _, text := range texts {
		if other, is := others[text]; is {
			fmt.Fprintf(&report, "NOT STOPPED: %q is a row of a payroll that %s pays.\n", text, other)
			verdict = cmp.Or(verdict, fmt.Errorf("%w: %s may still pay the row %q, or have paid it; cancel it in that account's gateway, "+
				"or with its key and in its direction", errNotCancelled, other, text))
		}
	}
	return cmp.Or(w.result(found, report.String()), verdict)
}

// referenceFlags name a list of references.
type referenceFlags struct {
	texts, numbers, series, files []string
}

func (f *referenceFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.StringArrayVar(&f.texts, "ref", nil, "a `text` reference; repeat it for more")
	flags.StringArrayVar(&f.files, "refs-from", nil, "a `file` with a text reference on each line")
	flags.StringArrayVar(&f.numbers, "number", nil, "a numbered reference `N`, or a range such as 1-500; repeat it for more")
	flags.StringArrayVar(&f.series, "series", nil, seriesUsage)
}

const seriesUsage = "the `name` of the series of --number (default \"" + transfer.DefaultSeries + "\")"

func (f referenceFlags) parse(kind string) (_ protocol.Direction, references []client.Reference, _ error) {
	direction, isKind := map[string]protocol.Direction{"deposit": protocol.Deposits, "burn": protocol.Payouts}[kind]
	if !isKind {
		return "", nil, fmt.Errorf("say deposit or burn, and not %q: each has references of its own", kind)
	}
	for _, text := range f.texts {
		if text == "" {
			return "", nil, errors.New("--ref is empty")
		}
		references = append(references, client.Text(text))
	}
	for _, path := range f.files {
		texts, err := readReferences(path)
		if err != nil {
			return "", nil, err
		}
		references = append(references, texts...)
	}
	for _, listed := range slices.Clone(references) { // A text may be a cell of a payroll's results, or be meant as it is, so both count.
		if text := payroll.ReferenceIn(listed.Text); text != listed.Text {
			references = append(references, client.Text(text))
		}
	}
	series, err := seriesOf(f.series, len(f.numbers) > 0)
	if err != nil {
		return "", nil, err
	}
	for _, text := range f.numbers {
		from, to, isRange := strings.Cut(text, "-")
		if !isRange {
			to = from
		}
		first, badFirst := parseNumbered(series, from)
		last, badLast := parseNumbered(series, to)
		if err := cmp.Or(badFirst, badLast); err != nil {
			return "", nil, err
		} else if last.Number < first.Number || uint64(len(references))+last.Number-first.Number >= maxListed {
			return "", nil, fmt.Errorf("--number %s must ascend, and list at most %d references in all", text, maxListed)
		}
		for number := first.Number; number <= last.Number; number++ {
			references = append(references, client.Number(series, number))
		}
	}
	if len(references) == 0 {
		return "", nil, errors.New("name a reference with --ref, --refs-from or --number")
	}
	return direction, references, nil
}

func seriesOf(flags []string, hasNumber bool) (string, error) {
	switch {
	case len(flags) == 0:
		return transfer.DefaultSeries, nil
	case len(flags) > 1 || !hasNumber:
		return "", errors.New("give --series once, and with --number")
	}
	return flags[0], nil
}

// parseNumbered reads a decimal number, whatever zeros lead it.
func parseNumbered(series, text string) (numbered transfer.Numbered, err error) {
	numbered.Series = series
	if numbered.Number, err = strconv.ParseUint(text, 10, 64); err != nil {
		return numbered, fmt.Errorf("--number takes decimal digits, and not %+q", text)
	}
	_, err = numbered.Ref()
	return numbered, err
}
